// Builds elements and formats values. Every string becomes a text node, so text
// from mirrors and from the chain is never parsed as markup.

/** @typedef {Node | string} Content */

/** @param {string} id */
function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * Replaces control characters, and those that reorder the text around them.
 * @param {string} text
 */
function sanitizeText(text) {
  return text.replace(/[\p{Cc}\p{Bidi_Control}]/gu, "\uFFFD");
}

/**
 * @param {string} tagName
 * @param {string} className
 * @param {Content[]} children
 */
function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  if (className) element.className = className;
  element.append(...children.map((child) => (typeof child === "string" ? sanitizeText(child) : child)));
  return element;
}

/**
 * Makes the children of an element equal to those given. It keeps the nodes that it can, and with them the focus and the selection.
 * @param {string} id
 * @param {Content[]} children
 */
function setContent(id, ...children) {
  updateChildren(getElement(id), createElement("div", "", ...children));
}

/**
 * Selected text stays so that it can be copied. If it is out of date, its element is marked and shows the present text beside it.
 * @param {Element} element
 * @param {Element} template gives up the nodes that element lacks
 */
function updateChildren(element, template) {
  const selection = getSelection();
  const [presentText, nodes] = [template.textContent ?? "", [...template.childNodes]];
  element.removeAttribute("data-present");
  for (const [index, node] of nodes.entries()) {
    const previous = element.childNodes[index];
    if (!previous) element.append(node);
    else if (previous.nodeName !== node.nodeName) previous.replaceWith(node);
    else if (previous instanceof Element && node instanceof Element) {
      for (const name of previous.getAttributeNames().filter((name) => !node.hasAttribute(name))) previous.removeAttribute(name);
      for (const { name, value } of node.attributes) {
        if (name === "style") /** @type {HTMLElement} */ (previous).style.cssText = value; // the security policy forbids the attribute
        else if (previous.getAttribute(name) !== value) previous.setAttribute(name, value);
      }
      updateChildren(previous, node);
    } else if (previous.nodeValue === node.nodeValue) continue;
    else if (element instanceof HTMLElement && selection && !selection.isCollapsed && selection.getRangeAt(0).intersectsNode(previous)) element.dataset.present = presentText;
    else previous.nodeValue = node.nodeValue;
  }
  while (element.childNodes.length > nodes.length) element.lastChild?.remove();
}

/**
 * @param {string} id
 * @param {Record<string, string | undefined>} values by the name of their field
 * @param {[name: string, label: string, placeholder: string][]} fields
 * @param {Record<string, () => unknown>} actions by the label of their button. Enter selects the first.
 */
function createForm(id, values, fields, actions) {
  const inputs = fields.map(([name, , placeholder]) => Object.assign(document.createElement("input"), { name, placeholder, defaultValue: values[name] ?? "", spellcheck: false }));
  const buttons = Object.keys(actions).map((label) => Object.assign(document.createElement("button"), { value: label, textContent: label }));
  for (const control of [...inputs, ...buttons]) control.dataset.focus = control.name || control.value;
  const form = createElement("form", "", ...inputs.map((input, index) => createElement("label", "", fields[index][1], input)), ...buttons);
  form.id = id;
  for (const input of inputs) {
    const shownValue = input.value;
    input.addEventListener("input", () => input.classList.toggle("edited", input.value !== shownValue)); // The style dims the result, which is for shownValue.
  }
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    actions[(buttons.find((button) => button === event.submitter) ?? buttons[0]).value]();
  });
  return form;
}

/**
 * @param {string[]} headings a leading ">" aligns the column to the right
 * @param {Content[][]} rows
 */
function createTable(headings, rows) {
  const classNames = headings.map((heading) => (heading.startsWith(">") ? "numeric" : ""));
  const labels = headings.map((heading) => heading.replace(/^>/, ""));
  /** @type {(tagName: string, cells: Content[]) => HTMLElement} */
  const createRow = (tagName, cells) => createElement("tr", "", ...cells.map((cell, index) => {
    const element = createElement(tagName, classNames[index], cell);
    element.dataset.label = labels[index]; // a narrow window shows it beside the cell
    return element;
  }));
  return createElement("table", "",
    createElement("thead", "", createRow("th", labels)),
    createElement("tbody", "", ...rows.map((cells) => createRow("td", cells))));
}

/** @param {[string, Content][]} fields */
function createFieldList(fields) {
  return createElement("dl", "", ...fields.flatMap(([name, value]) => [createElement("dt", "", name), createElement("dd", "", value)]));
}

/** @param {string} text */
function createCode(text) {
  return createElement("code", "", text);
}

/**
 * @param {string} className selects the colour
 * @param {number} fraction
 */
function createMeter(className, fraction) {
  const bar = createElement("span", "");
  bar.style.width = `${(100 * Math.min(Math.max(fraction || 0, 0), 1)).toFixed(1)}%`;
  return createElement("span", `meter ${className}`, bar);
}

const countFormat = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });
const compactFormat = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });

/** @param {number} count */
function formatCount(count) {
  return countFormat.format(count);
}

/** @param {LedgerRange} range */
function formatRange(range) {
  return `${formatCount(range.first)} to ${range.last === 0 ? "the tip" : formatCount(range.last)}`;
}

/** @param {number} byteCount */
function formatBytes(byteCount) {
  const exponent = Math.min(Math.floor(Math.log10(Math.max(byteCount, 1)) / 3), 5);
  const value = byteCount / 1000 ** exponent;
  return `${value.toFixed(exponent > 0 && value < 100 ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB", "PB"][exponent]}`;
}

/** @param {number} seconds */
function formatDuration(seconds) {
  const whole = Math.round(seconds);
  if (whole < 60) return `${whole} s`;
  if (whole < 3600) return `${Math.floor(whole / 60)} min ${whole % 60} s`;
  if (whole < 172800) return `${Math.floor(whole / 3600)} h ${Math.floor((whole % 3600) / 60)} min`;
  return `${formatCount(whole / 86400)} days`;
}

/** @param {string | number} time */
function formatClockTime(time) {
  return new Date(time).toLocaleTimeString("en-GB");
}

/** @param {string} time in RFC 3339 */
function formatUTCTime(time) {
  return new Date(time).toJSON()?.replace("T", " ").replace(/\.\d+Z/, " UTC") ?? time;
}

/** @param {unknown} error */
function formatError(error) {
  return error instanceof Error ? error.message : String(error);
}

/** @param {unknown} error */
function createFailure(error) {
  return createElement("p", "colored failure", `${formatClockTime(Date.now())}: ${formatError(error)}`);
}
