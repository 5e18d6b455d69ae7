const WIDTH = 520;
const HEIGHT = 130;
const PLOT = { left: 62, right: WIDTH - 4, top: 10, bottom: HEIGHT - 20 };

function createShape(tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, value));
  shape.textContent = text;
  return shape;
}

/** Returns the lowest round number that is at least `value`, and whose half is an integer. */
function roundUpScale(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return [1, 2, 4, 6, 10].map((factor) => factor * power).find((scale) => scale >= value);
}

/** Splits `samples` where the series `name` is null, so that missing data leaves a gap. */
function splitAtGaps(samples, name) {
  const segments = [[]];
  for (const sample of samples) {
    if (sample[name] === null) segments.push([]);
    else segments.at(-1).push(sample);
  }
  return segments.filter((segment) => segment.length);
}

/** Draws the fields `series` of the last `durationMs` of `samples`. Each name is a CSS class. */
export function drawChart(svg, samples, { series, durationMs, unit = "", target = 0 }) {
  const values = samples.flatMap((sample) => series.map((name) => sample[name]));
  const scale = roundUpScale(Math.max(2, target, ...values.filter(Number.isFinite)));
  const endMs = samples.at(-1).timeMs;
  const getX = (timeMs) => PLOT.right - ((endMs - timeMs) / durationMs) * (PLOT.right - PLOT.left);
  const getY = (value) => PLOT.bottom - Math.min(1, value / scale) * (PLOT.bottom - PLOT.top);
  const createRule = (y, kind) =>
    createShape("line", { x1: PLOT.left, x2: PLOT.right, y1: y, y2: y, class: kind });
  const createLabel = (x, y, anchor, text) =>
    createShape("text", { x, y, "text-anchor": anchor }, text);

  svg.setAttribute("viewBox", `0 0 ${WIDTH} ${HEIGHT}`);
  svg.replaceChildren(
    createLabel(PLOT.left, HEIGHT - 4, "start", `${durationMs / 1000} s ago`),
    createLabel(PLOT.right, HEIGHT - 4, "end", "latest"),
  );
  for (const value of [0, scale / 2, scale]) {
    const y = getY(value);
    const label = createLabel(PLOT.left - 6, y + 4, "end", value.toLocaleString("en") + unit);
    svg.append(createRule(y, "grid"), label);
  }
  if (target) {
    const label = createLabel(PLOT.left + 4, getY(target) - 4, "start", `target ${target}${unit}`);
    svg.append(createRule(getY(target), "target"), label);
  }
  for (const name of series) {
    for (const segment of splitAtGaps(samples, name)) {
      const points = segment.map((sample) => `${getX(sample.timeMs)},${getY(sample[name])}`);
      svg.append(createShape("polyline", { points: points.join(" "), class: name }));
    }
  }
}
