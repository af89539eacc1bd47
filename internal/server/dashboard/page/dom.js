// Builds elements and formats figures. Strings only ever become text nodes.

export const find = (selector) => document.querySelector(selector);

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

// show is replaceChildren that touches only what differs, so that focus and selected text stay.
export function show(parent, children) {
  const old = [...parent.childNodes];
  children.forEach((next, i) => (old[i] ? update(old[i], next) : parent.append(next)));
  old.slice(children.length).forEach((gone) => gone.remove());
}

function update(old, next) {
  if (old.nodeName !== next.nodeName) return old.replaceWith(next);
  if (old.nodeType === Node.TEXT_NODE) return old.data === next.data || old.replaceWith(next);
  for (const name of old.getAttributeNames()) if (!next.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of next.attributes) {
    if (old.getAttribute(name) === value) continue;
    if (name === 'style') old.style.cssText = value; // The page's policy refuses it as an attribute.
    else old.setAttribute(name, value);
  }
  return show(old, [...next.childNodes]);
}

export const showText = (selector, text) => show(find(selector), [new Text(text)]);

// showList is for rows that change places. They stay, dimmed, while some of their text is selected,
// or while the link that has the keyboard's focus would come to name another shard.
export function showList(parent, rows) {
  const { isCollapsed, anchorNode, focusNode } = getSelection();
  const links = (within) => within.flatMap((row) => [...row.querySelectorAll('[data-shard]')]);
  const next = links(rows);
  const held = (!isCollapsed && parent.contains(anchorNode) && parent.contains(focusNode))
    || links([parent]).some((link, i) => link === document.activeElement && link.dataset.shard !== next[i]?.dataset.shard);
  if (!parent.classList.toggle('outdated', held)) show(parent, rows);
}

export const shardLink = (shard, text = shard) => html('button', { 'data-shard': shard }, text);

export const problem = (severity, heading, text, advice) =>
  html('div', { class: `problem ${severity}` }, html('b', {}, heading, ' '), html('span', {}, ...text), html('div', {}, advice));

const palette = ['#58b7f5', '#5fd3b3', '#b79cf7', '#f39ac7', '#b5d86b', '#e8b98a', '#7f97f7', '#8fdcec'];
const colours = new Map();

// tint gives an element its region's colour.
export function tint(element, region) {
  if (!colours.has(region)) colours.set(region, palette[colours.size % palette.length]);
  element.style.setProperty('--region', colours.get(region));
  return element;
}

export const NONE = '–';

const round = (n) => n.toFixed(n > 0 && n < 9.95 ? 1 : 0);

export const whole = (n) => Math.round(n).toLocaleString('en-US');

export const count = (n) => (n >= 1e6 ? `${(n / 1e6).toFixed(2)} M` : whole(n));

export const bytes = (n) => (n >= 2 ** 30 ? `${round(n / 2 ** 30)} GiB` : `${round(n / 2 ** 20)} MiB`);

export function duration(ns) {
  if (ns == null) return NONE;
  if (ns >= 1e9) return `${round(ns / 1e9)} s`;
  return ns >= 1e6 ? `${round(ns / 1e6)} ms` : `${round(ns / 1e3)} µs`;
}

// over marks a figure that is only a lower bound.
export const over = (growing, text) => (growing ? `> ${text}` : text);

export const timeOfDay = (micros) => new Date(micros / 1000).toLocaleTimeString('en-GB');

export const day = (micros) => new Date(micros / 1000).toLocaleDateString('en-GB', { day: 'numeric', month: 'short' });
