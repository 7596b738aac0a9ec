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
 * Replaces the children of an element unless they are equal, which keeps a text selection.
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
 * @param {string[]} headings a leading ">" aligns the column to the right
 * @param {Content[][]} rows
 */
function createTable(headings, rows) {
  const classNames = headings.map((heading) => (heading.startsWith(">") ? "numeric" : ""));
  /** @type {(tagName: string, cells: Content[]) => HTMLElement} */
  const createRow = (tagName, cells) => createElement("tr", "", ...cells.map((cell, index) => createElement(tagName, classNames[index], cell)));
  return createElement("table", "",
    createElement("thead", "", createRow("th", headings.map((heading) => heading.replace(/^>/, "")))),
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

/** @param {unknown} error */
function formatError(error) {
  return error instanceof Error ? error.message : String(error);
}
