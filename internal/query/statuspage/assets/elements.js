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
 * Replaces the children of an element unless they are equal.
 * @param {string} id
 * @param {Content[]} children
 */
function setContent(id, ...children) {
  const element = getElement(id);
  const nodes = [...createElement("div", "", ...children).childNodes];
  if (nodes.length !== element.childNodes.length || nodes.some((node, index) => !node.isEqualNode(element.childNodes[index]))) {
    element.replaceChildren(...nodes);
  }
}

/**
 * Is setContent for a section that each poll renders. It waits while the user has selected text that starts in it.
 * @param {string} id
 * @param {Content[]} children
 */
function refreshContent(id, ...children) {
  const selection = getSelection();
  if (!selection || selection.isCollapsed || !getElement(id).contains(selection.anchorNode)) setContent(id, ...children);
}

/**
 * @param {string} id
 * @param {string} buttonLabel
 * @param {[name: string, label: string, placeholder: string, value?: string][]} fields
 * @param {(values: Record<string, string>) => unknown} handleValues
 */
function createForm(id, buttonLabel, fields, handleValues) {
  const inputs = fields.map(([name, , placeholder, value = ""]) => Object.assign(document.createElement("input"), { name, placeholder, value, spellcheck: false }));
  const form = createElement("form", "", ...inputs.map((input, index) => createElement("label", "", fields[index][1], input)), createElement("button", "", buttonLabel));
  form.id = id;
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    handleValues(Object.fromEntries(inputs.map((input) => [input.name, input.value.trim()])));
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

/** @param {string} time in RFC 3339 and UTC */
function formatUTCTime(time) {
  return time.replace("T", " ").replace("Z", " UTC");
}

/** @param {unknown} error */
function formatError(error) {
  return error instanceof Error ? error.message : String(error);
}
