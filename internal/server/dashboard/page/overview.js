// Draws everything that comes from api/overview, except the map of shards.

import { NONE, bytes, count, day, duration, find, html, over, problem, shardLink, show, showList, showText, svg, timeOfDay, tint, whole } from './dom.js';

const HISTORY_POINTS = 60;
const HOT_SHARDS = 6;
const HOT_KEYS = 8;

const tiles = [
  { label: 'Reads/s', format: count, pick: (t) => t.reads_per_s },
  { label: 'Writes/s', format: count, pick: (t) => t.writes_per_s },
  { label: 'Read latency, p99', format: duration, pick: (t) => t.read_latency?.p99_ns },
  { label: 'Write latency, p99', format: duration, pick: (t) => t.write_latency?.p99_ns },
  { label: 'Lag, p99', format: duration, pick: (t) => t.lag?.p99_ns, growing: (t) => t.lag?.p99_growing },
  { label: 'Staleness bound', format: duration, pick: (t) => (t.serving ? t.oldest_proof_ns : null) },
];
const history = [];

export function drawOverview(o) {
  if (!o.measuring) history.push(o.total);
  if (history.length > HISTORY_POINTS) history.shift();
  drawHealth(o);
  show(find('#tiles'), tiles.map((t) => tile(t, o)));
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

function tile({ label, format, pick, growing }, o) {
  const values = history.map((total) => pick(total) ?? null);
  const top = Math.max(...values, 1) * 1.1;
  const last = Math.max(values.length - 1, 1);
  const graph = stretches(values).flatMap((stretch) => {
    const points = stretch.map((i) => `${i},${1 - values[i] / top}`).join(' ');
    return [svg('polygon', { points: `${stretch[0]},1 ${points} ${stretch.at(-1)},1` }), svg('polyline', { points })];
  });
  return html('section', { class: 'tile' },
    html('span', { class: 'dim' }, label),
    html('b', {}, o.measuring ? '…' : over(growing?.(o.total), format(pick(o.total)))),
    svg('svg', { viewBox: `0 0 ${last} 1`, preserveAspectRatio: 'none' }, ...graph));
}

// stretches returns the runs of places that have a value, so that a graph has a gap where nothing was measured.
function stretches(values) {
  const all = [[]];
  values.forEach((value, i) => (value == null ? all.push([]) : all.at(-1).push(i)));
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
