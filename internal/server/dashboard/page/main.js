// Polls the node that served the page, while the page is visible.

import { find, showText } from './dom.js';
import { drawHeat, onHeatClick } from './heat.js';
import { drawOverview, setHealth } from './overview.js';
import { clearTree, drawTree } from './tree.js';

const POLL_MS = 1000;
// Figures are not current after OUTDATED_MS with no answer. A gathering that waits for a silent node takes less.
const OUTDATED_MS = 4000;
const TIMEOUT_MS = 15000;

let overview = null;
let tree = null;
let answeredAt = performance.now();
let keyShard = null; // Of the key in the box.
let unfound = false; // The key in the box has yet to be looked up.

// The chosen shard is in the address, so that a link can name it.
const chosen = () => Number(/^#shard=(\d+)$/.exec(location.hash)?.[1] ?? 0);
const choose = (shard) => { location.hash = `shard=${shard}`; };

async function ask(path) {
  // The origin leaves out any credentials in the page's address, which fetch would refuse.
  const response = await fetch(new URL(path, location.origin + location.pathname), { signal: AbortSignal.timeout(TIMEOUT_MS) })
    .catch(() => { throw new Error('This node does not answer'); });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

async function refreshOverview() {
  try {
    const next = await ask('api/overview');
    if (next.at !== overview?.at) drawOverview(next);
    overview = next;
    answeredAt = performance.now();
    drawHeat(next.heat, chosen());
    find('main').classList.remove('outdated');
  } catch (error) {
    showNoData(error.message.trim());
  }
}

function showNoData(why) {
  overview = null;
  setHealth('outage', 'No data');
  showText('#summary', `${why}. Every node serves this page.`);
  find('main').classList.add('outdated');
}

function checkAge() {
  if (!overview || performance.now() - answeredAt < OUTDATED_MS) return;
  if (document.hidden) document.title = 'Cascade'; // A hidden tab asks nothing, so it knows nothing.
  else showNoData('Waiting for this node to answer');
}

async function findKey() {
  unfound = true;
  try {
    keyShard = (await ask(`api/tree?key=${encodeURIComponent(find('#key').value)}`)).shard;
    unfound = false;
    choose(keyShard);
  } catch (error) {
    keyShard = null;
    showText('#tree-note', `not the shard of this key: ${error.message}`);
  }
}

async function refreshTree() {
  if (unfound) await findKey();
  if (unfound) return;
  const shard = chosen();
  try {
    const next = await ask(`api/tree?shard=${shard}`);
    if (shard === chosen()) drawTree(tree = next);
  } catch (error) {
    if (shard !== chosen()) return;
    if (tree?.shard !== shard) {
      tree = null;
      clearTree(shard);
    }
    showText('#tree-note', `not current: ${error.message}`);
  }
}

async function poll(refresh) {
  if (!document.hidden) await refresh();
  setTimeout(poll, POLL_MS, refresh);
}

function showChosen() {
  find('#shard').value = chosen();
  if (chosen() !== keyShard) {
    find('#key').value = '';
    unfound = false;
  }
  if (overview) drawHeat(overview.heat, chosen());
}

addEventListener('hashchange', () => {
  showChosen();
  refreshTree();
});
addEventListener('click', ({ target, detail }) => {
  if (!target.dataset?.shard) return;
  if (detail) target.blur(); // A click of the mouse must not hold the link's list.
  choose(target.dataset.shard);
  find('#tree').scrollIntoView({ block: 'nearest' });
});
onHeatClick(choose);
find('#show').addEventListener('change', () => tree && drawTree(tree));
find('#shard').addEventListener('change', ({ target }) => choose(Math.max(0, Math.trunc(target.value))));
find('#key').addEventListener('change', findKey);

showChosen();
poll(refreshOverview);
poll(refreshTree);
setInterval(checkAge, POLL_MS / 4);
