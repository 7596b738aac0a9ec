// Draws the history map and the charts as SVG, in pixel coordinates.

/**
 * @param {string} tagName
 * @param {Record<string, string | number>} attributes
 * @param {string} [text]
 */
function createShape(tagName, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tagName);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, String(value));
  shape.textContent = text;
  return shape;
}

const mapRowCount = 8;
const axisWidth = 44;

/**
 * Draws ledgers 1 to the target like lines of text. A range is at least one
 * pixel wide, and one that needs attention five, above the others.
 * @param {NodeStatus} node
 */
function drawMap(node) {
  const bounds = getElement("map").getBoundingClientRect();
  const rowWidth = bounds.width - axisWidth;
  const rowHeight = Math.floor(bounds.height / mapRowCount);
  const ledgersPerRow = Math.max(node.target, 1) / mapRowCount;
  const shapes = Array.from({ length: mapRowCount }, (_, row) =>
    createShape("text", { x: axisWidth - 6, y: row * rowHeight + 12, "text-anchor": "end" }, compactFormat.format(Math.floor(row * ledgersPerRow) + 1)));

  /** @type {(range: LedgerRange, className: string, minWidth: number) => void} */
  const addRange = (range, className, minWidth) => {
    const start = (range.first - 1) / ledgersPerRow;
    const end = Math.min(range.last / ledgersPerRow, mapRowCount);
    for (let row = Math.floor(start); row < end; row++) {
      const left = Math.max(start - row, 0) * rowWidth;
      const width = Math.max(Math.min(end - row, 1) * rowWidth - left, minWidth);
      shapes.push(createShape("rect", {
        class: className, x: axisWidth + Math.min(left, rowWidth - width), y: row * rowHeight, width, height: rowHeight - 3,
        "data-description": `Ledgers ${formatRange(range)}: ${className}`,
      }));
    }
  };
  for (const range of node.ranges.filter(({ state }) => state !== "blocked")) addRange(range, range.state, 1);
  for (const lease of node.workers.flatMap((worker) => worker.leases).filter(({ kind }) => kind === "replay")) {
    addRange({ first: lease.replayed + 1, last: lease.replayed + 1 }, "worker", 1);
  }
  for (const range of node.ranges.filter(({ state }) => state === "blocked")) addRange(range, "blocked", 5);
  for (const range of node.unavailable_ranges) addRange(range, "unavailable", 5);
  setContent("map", ...shapes);
}

/**
 * Returns 1, 2, 2.5 or 5 times a power of ten, so that at most five steps reach maximum.
 * @param {number} maximum
 */
function chooseAxisStep(maximum) {
  const power = 10 ** Math.floor(Math.log10(maximum / 5));
  return power * ([1, 2, 2.5, 5].find((factor) => 5 * factor * power >= maximum) ?? 10);
}

/**
 * @param {string} id
 * @param {Sample[]} samples
 * @param {Record<string, (sample: Sample) => number>} series by class name
 */
function drawChart(id, samples, series) {
  const bounds = getElement(id).getBoundingClientRect();
  const [top, bottom, right] = [8, bounds.height - 20, bounds.width - 2];
  const times = samples.map((sample) => Date.parse(sample.time));
  const [startTime = Date.now()] = times;
  const duration = Math.max((times.at(-1) ?? 0) - startTime, 1);
  const maximum = Math.max(1, ...Object.values(series).flatMap((getValue) => samples.map(getValue)));
  const step = chooseAxisStep(maximum);
  const stepCount = Math.ceil(maximum / step);
  /** @type {(time: number) => number} */
  const getX = (time) => axisWidth + ((time - startTime) / duration) * (right - axisWidth);
  /** @type {(value: number) => number} */
  const getY = (value) => bottom - (value / (step * stepCount)) * (bottom - top);

  const shapes = [];
  for (let index = 0; index <= stepCount; index++) {
    const y = Math.round(getY(index * step)) + 0.5;
    shapes.push(createShape("line", { x1: axisWidth, x2: right, y1: y, y2: y }));
    shapes.push(createShape("text", { x: axisWidth - 6, y: y + 4, "text-anchor": "end" }, compactFormat.format(index * step)));
  }
  for (const [index, anchor] of ["start", "middle", "end"].entries()) {
    const time = startTime + (index * duration) / 2;
    shapes.push(createShape("text", { x: getX(time), y: bottom + 16, "text-anchor": anchor }, formatClockTime(time)));
  }
  for (const [className, getValue] of Object.entries(series)) {
    const points = samples.map((sample, index) => `${getX(times[index]).toFixed(1)},${getY(getValue(sample)).toFixed(1)}`);
    shapes.push(createShape("polyline", { class: className, points: points.join(" ") }));
  }
  setContent(id, ...shapes);
}
