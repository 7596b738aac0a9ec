// Package browser drives headless Chromium for tests.
package browser

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/chromedp"

	"ledgersync/internal/testutil"
)

// timeout only bounds a test that has already failed.
const timeout = time.Minute

// Page is one tab in a browser of its own, which ends with the test.
type Page struct {
	t   *testing.T
	ctx context.Context

	mutex         sync.Mutex
	requestedURLs []string
}

// Open loads url in a window of 1280 by 900 pixels. An uncaught exception or a
// violation of the content security policy fails the test.
func Open(t *testing.T, url string) *Page {
	t.Helper()
	options := slices.Concat(chromedp.DefaultExecAllocatorOptions[:], []chromedp.ExecAllocatorOption{
		chromedp.ExecPath(testutil.FindTool(t, "chromium", "chromium-browser", "google-chrome")), chromedp.StartTimeout(timeout), chromedp.DisableGPU,
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"),
	})
	// Chromium leaves a directory behind when it is killed. That holds a socket, for which the path of t.TempDir is too long.
	temporaryDirectory, err := os.MkdirTemp("", "chromium")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(temporaryDirectory) })
	options = append(options, chromedp.Env("TMPDIR="+temporaryDirectory))
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox) // Chromium does not start as root otherwise
	}
	ctx, cancelAllocator := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, cancelTab := chromedp.NewContext(ctx)
	page := &Page{t: t, ctx: ctx}
	messages, requests := chromedp.Console(ctx), chromedp.Events(ctx, network.RequestWillBeSent)
	var listeners sync.WaitGroup
	listeners.Go(func() {
		for message, err := range messages {
			if err == nil && message.Source != "network" && (message.IsException() || message.Type == "error") {
				t.Errorf("browser console: %s", message)
			}
		}
	})
	listeners.Go(func() {
		for event, err := range requests {
			if err == nil {
				page.mutex.Lock()
				page.requestedURLs = append(page.requestedURLs, event.Request.URL)
				page.mutex.Unlock()
			}
		}
	})
	t.Cleanup(func() {
		cancelTab()
		cancelAllocator()
		listeners.Wait()
	})
	page.Resize(1280, 900)
	runAction(page, chromedp.Navigate(url))
	return page
}

func runAction[Result any](p *Page, action chromedp.Action[Result]) Result {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.ctx, timeout)
	defer cancel()
	result, err := chromedp.Run(ctx, action)
	if err != nil {
		p.t.Fatalf("browser: %v", err)
	}
	return result
}

// Evaluate returns the value of a JavaScript expression.
func Evaluate[Result any](p *Page, expression string) Result {
	p.t.Helper()
	return runAction(p, chromedp.Evaluate[Result](expression))
}

// Resize sets the size of the viewport in pixels.
func (p *Page) Resize(width, height int64) { runAction(p, chromedp.EmulateViewport(width, height)) }

// Click clicks the first element that selector matches.
func (p *Page) Click(selector string) {
	p.t.Helper()
	runAction(p, chromedp.Click(chromedp.CSS(selector)))
}

// Submit replaces the text of an input and presses Enter.
func (p *Page) Submit(selector, text string) {
	p.t.Helper()
	Evaluate[string](p, fmt.Sprintf(`document.querySelector(%q).value = ""`, selector))
	runAction(p, chromedp.SendKeys(chromedp.CSS(selector), text+"\r"))
}

// PressKeys sends keys, such as "\t" or "\r", to the element that has the focus.
func (p *Page) PressKeys(keys string) { runAction(p, chromedp.KeyEvent(keys)) }

// Require fails the test unless each JavaScript condition holds.
func (p *Page) Require(conditions ...string) {
	p.t.Helper()
	for _, condition := range conditions {
		if !Evaluate[bool](p, "!!("+condition+")") {
			p.t.Errorf("expected %s", condition)
		}
	}
}

// RequireNoHorizontalOverflow fails the test if the page, or a part of it, scrolls sideways.
func (p *Page) RequireNoHorizontalOverflow() {
	p.t.Helper()
	const listOverflows = `[document.documentElement, ...document.querySelectorAll(".scroll, .card")]
		.filter((element) => element.scrollWidth > element.clientWidth).map((element) => element.tagName + "#" + element.id).join()`
	if actual := Evaluate[string](p, listOverflows); actual != "" {
		p.t.Errorf("expected the page to fit the window, actual overflow in %s", actual)
	}
}

// ShowDownloads appends the name and the content of each download to the page, instead of saving it.
func (p *Page) ShowDownloads() {
	p.Require(`URL.createObjectURL = (blob) => { blob.text().then((text) => document.body.append(text)); return "#"; }`,
		`HTMLAnchorElement.prototype.click = function () { document.body.append(this.download); }`)
}

// WaitForText waits until the first element that selector matches is rendered and shows each text.
func (p *Page) WaitForText(selector string, expectedTexts ...string) {
	p.t.Helper()
	for _, expected := range expectedTexts {
		element := fmt.Sprintf("document.querySelector(%q)", selector)
		condition := fmt.Sprintf("!!(%[1]s?.checkVisibility() && %[1]s.innerText.includes(%q))", element, expected)
		for start := time.Now(); !Evaluate[bool](p, condition); time.Sleep(20 * time.Millisecond) {
			if time.Since(start) > timeout {
				p.t.Fatalf("expected %q in %s, actual page:\n%.4000s", expected, selector, Evaluate[string](p, "document.body.innerText"))
			}
		}
	}
}

// CountElements returns the number of elements that selector matches.
func (p *Page) CountElements(selector string) int {
	return Evaluate[int](p, fmt.Sprintf("document.querySelectorAll(%q).length", selector))
}

// ListRequestedURLs returns the URL of every request that the page has attempted.
func (p *Page) ListRequestedURLs() []string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.requestedURLs)
}

// SaveScreenshot writes the whole page as NAME.png to $LEDGERSYNC_SCREENSHOT_DIRECTORY, if that is set.
func (p *Page) SaveScreenshot(name string) {
	p.t.Helper()
	if directory := os.Getenv("LEDGERSYNC_SCREENSHOT_DIRECTORY"); directory != "" {
		if err := os.WriteFile(directory+"/"+name+".png", runAction(p, chromedp.FullScreenshot(100)), 0o644); err != nil {
			p.t.Fatal(err)
		}
	}
}
