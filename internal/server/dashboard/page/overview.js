// Draws everything that comes from api/overview, except the map of shards.

import { NONE, bytes, count, day, duration, find, html, over, problem, shardLink, show, showList, showText, svg, timeOfDay, tint, whole } from './dom.js';

// The graphs span HISTORY_S, and have a gap where no figures came for GAP_S.
const HISTORY_S = 120;
const GAP_S = 4;
const HOT_SHARDS = 6;
const HOT_KEYS = 8;

const tiles = [
  { label: 'Reads/s', format: count, pick: (t) => t.reads_per_s },
  { label: 'Writes/s', format: count, pick: (t) => t.writes_per_s },
  { label: 'Read latency, p99', format: duration, pick: (t) => t.read_latency?.p99_ns },
  { label: 'Write latency, p99', format: duration, pick: (t) => t.write_latency?.p99_ns },
  { label: 'Lag, p99', format: duration, pick: (t) => t.lag?.p99_ns, growing: (t) => t.lag?.p99_growing },
  { label: 'Staleness bound', format: duration, pick: (t) => (t.serving ? t.oldest_proof_ns : null) },
  { label: 'Failed writes/s', format: count, pick: (t) => t.failed_writes_per_s, bad: true },
  { label: 'Shed writes/s', format: count, pick: (t) => t.shed_writes_per_s, bad: true },
  { label: 'Refused reads/s', format: count, pick: (t) => t.refused_reads_per_s, bad: true },
];
const history = [];

export function drawOverview(o) {
  const now = performance.now() / 1000;
  if (!o.measuring) history.push({ at: now, total: o.total });
  while (history.length && history[0].at < now - HISTORY_S) history.shift();
  drawHealth(o);
  show(find('#tiles'), tiles.map((t) => tile(t, o, now)));
  show(find('#regions tbody'), o.regions.map((r) => row(regionRow(r, o.measuring))));
  drawHomes(o.homes ?? []);
  const rates = (hot) => [count(hot.reads_per_s), count(hot.writes_per_s)];
  fillTable('#hot-shards', o.hot_shards.slice(0, HOT_SHARDS).map((s) => [shardLink(s.shard), s.primary, ...rates(s)]));
  fillTable('#hot-keys', o.hot_keys.slice(0, HOT_KEYS).map((k) => [keyName(k), shardLink(k.shard), ...rates(k)]));
  showList(find('#events'), o.events.length ? o.events.map(event) : [html('li', { class: 'dim' }, 'None in the last hour.')]);
}

export function setHealth(severity, text) {
  find('#health').className = `pill ${severity}`;
  showText('#health', text);
  document.title = `${text} · Cascade`;
}

function drawHealth(o) {
  const worst = o.problems[0]?.severity ?? 'good';
  setHealth(worst, { good: 'Healthy', warning: 'Degraded', outage: 'Outage' }[worst]);
  showText('#summary',
    `${whole(o.total.up)} of ${whole(o.total.nodes)} nodes up · ${whole(o.writable)} of ${whole(o.heat.length)} shards take writes`);
  show(find('#updated'), [new Text(`cluster ${o.cluster} · feature level ${o.feature_level} · `), new Text(timeOfDay(o.at))]);
  const rows = o.problems.map((p) =>
    problem(p.severity, `${p.where}:`, [p.what, ' ', p.shard == null ? '' : shardLink(p.shard, 'Show tree')], p.advice));
  if (o.more_problems) rows.push(html('div', { class: 'dim' }, `And ${o.more_problems} more; "cascade status --json" lists all.`));
  for (const reason of o.level_held_by ?? []) rows.push(html('div', { class: 'dim' }, `The feature level is held back: ${reason}`));
  show(find('#problems'), rows);
}

function tile({ label, format, pick, growing, bad }, o, now) {
  const points = history.map(({ at, total }) => ({ x: at - now + HISTORY_S, value: pick(total) ?? null }));
  const top = Math.max(...points.map((p) => p.value), 1) * 1.1;
  const graph = stretches(points).flatMap((stretch) => {
    const line = stretch.map((p) => `${p.x},${1 - p.value / top}`).join(' ');
    return [svg('polygon', { points: `${stretch[0].x},1 ${line} ${stretch.at(-1).x},1` }), svg('polyline', { points: line })];
  });
  const before = (seconds) => html('span', {}, timeOfDay(o.at - seconds * 1e6));
  return html('section', { class: bad && points.some((p) => p.value > 0) ? 'tile troubled' : 'tile' },
    html('span', { class: 'dim' }, label),
    html('b', {}, o.measuring ? '…' : over(growing?.(o.total), format(pick(o.total)))),
    svg('svg', { viewBox: `0 0 ${HISTORY_S} 1`, preserveAspectRatio: 'none' }, ...graph),
    html('div', { class: 'axis dim' }, before(HISTORY_S), before(0)));
}

// stretches returns the runs of points that have a value, so that a graph has a gap where nothing was measured.
function stretches(points) {
  const all = [[]];
  for (const point of points) {
    if (point.value == null || point.x - all.at(-1).at(-1)?.x > GAP_S) all.push([]);
    if (point.value != null) all.at(-1).push(point);
  }
  return all.filter((stretch) => stretch.length > 1);
}

const keyName = ({ key, cut }) => html('span', { title: cut ? `A longer key that begins with ${key}` : key }, cut ? `(cut) ${key}` : key);

const row = (cells) => html('tr', {}, ...cells.map((cell) => html('td', {}, cell)));

const fillTable = (selector, rows) => showList(find(`${selector} tbody`), rows.map(row));

const flag = (bad, text) => html('span', { class: bad ? 'warning' : '' }, text);

function drawHomes(homes) {
  find('#homes').hidden = !homes.length;
  fillTable('#homes', homes.map((h) => [
    h.name, h.region, whole(h.shards), flag(h.away > 0, whole(h.away)),
    count(h.reads_per_s), count(h.writes_per_s), flag(h.uneven, h.uneven ? 'uneven' : NONE),
  ]));
  show(find('#home-remarks'), homes.flatMap((h) => h.remarks ?? []).map((remark) => html('div', {}, remark)));
}

function regionRow(r, measuring) {
  const share = (part, all) => flag(part < all, `${whole(part)} / ${whole(all)}`);
  const spread = (s) => (s ? `${over(s.p50_growing, duration(s.p50_ns))} / ${over(s.p99_growing, duration(s.p99_ns))}` : NONE);
  const measured = (text) => (measuring || !r.up ? NONE : text);
  return [
    html('span', {}, tint(html('i', { class: 'dot' }), r.region), r.region),
    share(r.up, r.nodes), share(r.serving, r.copies),
    measured(count(r.reads_per_s)), measured(count(r.writes_per_s)), measured(flag(r.refused_reads_per_s > 0, count(r.refused_reads_per_s))),
    spread(r.read_latency), spread(r.write_latency), spread(r.lag),
    r.serving ? flag(r.oldest_proof_ns >= 1e9, duration(r.oldest_proof_ns)) : NONE,
    measured(r.cores.toFixed(2)), r.up ? bytes(r.memory_bytes) : NONE,
  ];
}

const severities = { 'took over': 'warning', 'evicted a member': 'warning', 'found a damaged copy': 'outage' };
const peerWords = { 'took over': 'from', 'stepped down': 'for', 'changed parent': 'to', 'installed a snapshot': 'from' };

function event(e) {
  const word = peerWords[e.kind];
  const peers = e.peers && (word ? ` ${word} ${e.peers}` : `: ${e.peers}`);
  return html('li', {}, html('time', { title: new Date(e.at / 1000).toString() }, `${day(e.at)} ${timeOfDay(e.at)}`),
    html('div', {}, `${e.nodes} `, html('b', { class: severities[e.kind] ?? '' }, e.kind), peers,
      html('div', { class: 'dim' }, e.reason && `${e.reason} · `, shardLink(e.shard, e.copies > 1 ? `${whole(e.copies)} copies` : `shard ${e.shard}`))));
}
