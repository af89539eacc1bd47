// Draws one shard's tree. Members and nodes with large subtrees are boxes at the
// top. Each smaller subtree hangs below them as an indented list.

import { NONE, duration, find, over, problem, show, showText, svg, tint, whole } from './dom.js';

const MAX_LIST = 14;
const COLUMN = { least: 150, most: 215, gap: 26 };
const BOX = 38;
const TIER = 66;
const ROW = 18;
const INDENT = 12;
const MAX_NAME = 14;
const MAX_NAMED = 8;

const figures = {
  lag: (n) => (n.lag ? over(n.lag.growing, duration(n.lag.ns)) : NONE),
  proof: (n) => (n.proof_age_ns < 0 ? 'no proof' : `≤ ${duration(n.proof_age_ns)}`),
  position: (n) => whole(n.position),
};

export function clearTree(shard) {
  showText('#tree-title', `Shard ${shard}`);
  show(find('#stale'), []);
  show(find('#tree'), []);
}

export function drawTree(tree) {
  const primary = tree.nodes.find((n) => n.role === 'primary');
  const followers = tree.nodes.filter((n) => n.role === 'follower').length;
  showText('#tree-title', `Shard ${tree.shard}`);
  showText('#tree-note', primary && primary.state !== 'silent'
    ? `epoch ${tree.epoch} · position ${whole(primary.position)} · ${followers} followers` : 'no primary answers');
  show(find('#stale'), tree.stale.map(({ nodes, why, advice }) =>
    problem('warning', `Stale on ${nodes.length > MAX_NAMED ? `${nodes.length} nodes` : nodes.join(', ')}:`, [why], advice)));

  const { placed, columns } = place(forest(tree.nodes));
  const picture = find('#tree');
  const pitch = Math.max(COLUMN.least, Math.min(COLUMN.most, Math.floor(picture.parentElement.clientWidth / columns)));
  for (const n of placed) Object.assign(n, { x: n.column * pitch + COLUMN.gap / 2, width: pitch - COLUMN.gap });
  picture.setAttribute('width', columns * pitch);
  picture.setAttribute('height', Math.max(...placed.map((n) => n.y + (n.depth ? ROW : BOX))) + 2);
  show(picture, [...placed.filter((n) => n.above).map(edge), ...placed.map((n) => node(n, placed.find((s) => s.id === n.standby)))]);
}

// forest links nodes to their parents. Answers from different moments may form a
// cycle, which is cut. Silent leaves are listed together, so that they take one column.
function forest(nodes) {
  const seen = new Set();
  const grow = (n, above) => {
    seen.add(n.id);
    const branch = { ...n, above, children: [] };
    for (const child of nodes) {
      if (child.parent === n.id && !seen.has(child.id)) branch.children.push(grow(child, branch));
    }
    branch.size = branch.children.reduce((sum, child) => sum + child.size, 1);
    return branch;
  };
  const roots = [];
  for (const n of [...nodes.filter((n) => n.role === 'primary'), ...nodes.filter((n) => !n.parent), ...nodes]) {
    if (!seen.has(n.id)) roots.push(grow(n, null));
  }
  return roots;
}

// place gives each node a column, a y, and a depth that is zero for a box.
function place(roots) {
  const placed = [];
  let columns = 0;
  const list = (n, column, y, depth) => {
    placed.push(Object.assign(n, { column, y, depth }));
    return n.children.reduce((next, child) => list(child, column, next, depth + 1), y + (depth ? ROW : BOX + 5));
  };
  const spread = (n, y) => {
    if (!n.children.length || (n.role === 'follower' && n.size <= MAX_LIST)) return list(n, columns++, y, 0);
    n.children.forEach((child) => spread(child, y + TIER));
    return placed.push(Object.assign(n, { column: (n.children[0].column + n.children.at(-1).column) / 2, y, depth: 0 }));
  };
  const loose = roots.filter((n) => n.role === 'follower' && n.size === 1);
  roots.filter((n) => !loose.includes(n)).forEach((n) => spread(n, 1));
  loose.forEach((n, i) => list(n, columns + Math.floor(i / MAX_LIST), 1 + (i % MAX_LIST) * ROW, 1));
  return { placed, columns: columns + Math.ceil(loose.length / MAX_LIST) };
}

const dotX = (n) => n.x + 12 + n.depth * INDENT;

function edge(n) {
  const from = n.above;
  const y = from.y + (from.depth ? ROW - 4 : BOX);
  if (n.depth) return svg('path', { d: `M${dotX(from)},${y}V${n.y + ROW / 2}H${dotX(n)}` });
  const [x1, x2, middle] = [from.x + from.width / 2, n.x + n.width / 2, (y + n.y) / 2];
  const d = `M${x1},${y}C${x1},${middle + 8} ${x2},${middle - 8} ${x2},${n.y}`;
  return tint(svg('path', { d, class: n.role === 'secondary' ? 'sync' : 'far' }), n.region);
}

const clip = (text, most) => (text.length > most ? `${text.slice(0, most / 2)}…${text.slice(1 - most / 2)}` : text);

function caption(n) {
  if (n.role !== 'follower') return `${n.role} · ${n.region}`;
  return n.standby ? `${n.region} · standby ${n.standby}` : n.region;
}

const dotY = (n) => n.y + (n.depth ? ROW / 2 : 13);

// A line to the standby shows only under the pointer, since all of them would hide the tree.
function standbyLine(n, standby) {
  const bend = Math.min(dotX(n), dotX(standby)) - COLUMN.gap;
  return svg('path', { class: 'standby', d: `M${dotX(n)},${dotY(n)}Q${bend},${(dotY(n) + dotY(standby)) / 2} ${dotX(standby)},${dotY(standby)}` });
}

function node(n, standby) {
  const y = dotY(n);
  const figure = n.state === 'silent' ? 'no answer' : figures[find('#show').value](n);
  const details = [
    `${n.id} in ${n.region}: ${n.role}, ${n.state}`,
    n.state !== 'silent' && `position ${figures.position(n)}, lag ${figures.lag(n)}, staleness ${figures.proof(n)}`,
    n.standby && `parent ${n.parent}, standby ${n.standby}`,
    n.problem,
  ];
  const box = n.depth ? [] : [
    svg('rect', { x: n.x, y: n.y, width: n.width, height: BOX, rx: 7 }),
    svg('text', { x: dotX(n) + 9, y: y + 14, class: 'caption' }, clip(caption(n), 2 * MAX_NAME)),
  ];
  return tint(svg('g', { class: n.state },
    svg('title', {}, details.filter(Boolean).join('\n')), ...box, ...(standby ? [standbyLine(n, standby)] : []),
    svg('circle', { cx: dotX(n), cy: y, r: 3.5 }),
    svg('text', { x: dotX(n) + 9, y }, clip(n.id, MAX_NAME)),
    svg('text', { x: n.x + n.width - 9, y, class: 'figure' }, figure)), n.region);
}
