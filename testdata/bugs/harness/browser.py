"""Drives headless Chromium through its debugging pipe."""
import select
import shutil
from typing import Any

from . import *


class Browser:
    def __init__(self) -> None:
        self.directory = create_directory()
        command = [shutil.which("chromium") or "chromium", "--headless", "--no-sandbox", "--disable-gpu", "--disable-background-networking",
                   "--window-size=1600,1000", "--remote-debugging-pipe", f"--user-data-dir={self.directory}/profile"]
        self.process = subprocess.Popen(["sh", "-c", 'exec "$@" 3<&0 4>&1 >/dev/null 2>&1 </dev/null', "sh", *command],
                                        stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0, start_new_session=True)
        cleanup.callback(self.stop_processes)
        self.buffer, self.message_id, self.session = b"", 0, {}
        self.call_method("Browser.setDownloadBehavior", behavior="allow", downloadPath=str(self.directory / "downloads"))
        self.target: dict = {}

    def stop_processes(self) -> None:
        os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()
        time.sleep(0.3)

    def call_method(self, method: str, **parameters: Any) -> dict:
        self.message_id += 1
        self.process.stdin.write(json.dumps({"id": self.message_id, "method": method, "params": parameters, **self.session}).encode() + b"\0")
        while True:
            while b"\0" not in self.buffer:
                if not select.select([self.process.stdout], [], [], 20)[0]:
                    raise TimeoutError(f"Chromium did not answer {method} within 20 s")
                if not (data := self.process.stdout.read(1 << 20)):
                    raise RuntimeError("Chromium closed its debugging pipe")
                self.buffer += data
            text, self.buffer = self.buffer.split(b"\0", 1)
            if (message := json.loads(text)).get("id") == self.message_id:
                return message["result"]

    def evaluate_script(self, expression: str) -> Any:
        return self.call_method("Runtime.evaluate", expression=expression, returnByValue=True)["result"].get("value")

    def wait_for_lookup(self) -> None:
        require_within(lambda: self.evaluate_script('document.getElementById("lookup")?.ariaBusy === "false"'), "rendered (lookup)", 30)

    def open_url(self, url: str) -> None:
        """Replaces the tab with a new one that shows url."""
        self.session, previous = {}, self.target
        self.target = self.call_method("Target.createTarget", url="about:blank")
        if previous:
            self.call_method("Target.closeTarget", **previous)
        self.session = self.call_method("Target.attachToTarget", **self.target, flatten=True)
        self.call_method("Page.navigate", url=url)
        self.wait_for_lookup()

    def submit_search(self, button: str, **values: str) -> None:
        """Fills the named fields of the statement form and clicks button."""
        self.evaluate_script(f'''{{const form = document.getElementById("statement-form");
            for (const [name, value] of Object.entries({json.dumps(values)})) form.elements[name].value = value;
            document.getElementById("lookup").ariaBusy = {json.dumps(button == "Find")};
            form.querySelector('button[value="{button}"]').click();}}''')
        self.wait_for_lookup()

    def open_next_page(self) -> bool:
        has_link = self.evaluate_script('''{const link = document.querySelector('a[href][data-focus="Next page"]');
            if (link) { document.getElementById("lookup").ariaBusy = true; link.click(); } !!link}''')
        self.wait_for_lookup()
        return has_link

    def get_rows(self) -> list[list[str]]:
        return self.evaluate_script('[...document.querySelectorAll(".results tbody tr")].map((row) => [...row.cells].map((cell) => cell.textContent))')

    def get_text(self, selector: str) -> str:
        return self.evaluate_script(f'document.querySelector({json.dumps(selector)})?.innerText ?? ""')
