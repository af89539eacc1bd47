// The map of all shards. It is a canvas, since there may be thousands.

import { find } from './dom.js';

const MAX_CELL = 18;
const AREA_HEIGHT = 130;

const canvas = find('#heat');
let grid = { cell: 1, columns: 1, shards: 0 };

export function drawHeat(heat, chosen) {
  const width = canvas.clientWidth;
  const cell = Math.max(2, Math.min(MAX_CELL, Math.floor(Math.sqrt((width * AREA_HEIGHT) / heat.length))));
  const columns = Math.max(1, Math.floor(width / cell));
  grid = { cell, columns, shards: heat.length };
  canvas.width = width * devicePixelRatio;
  canvas.height = Math.ceil(heat.length / columns) * cell * devicePixelRatio;
  const pen = canvas.getContext('2d');
  pen.scale(devicePixelRatio, devicePixelRatio);
  const side = cell - (cell > 8 ? 3 : cell > 3 ? 1 : 0);
  const square = (shard) => [(shard % columns) * cell + 1, Math.floor(shard / columns) * cell + 1, side, side];
  [...heat].forEach((level, shard) => {
    pen.fillStyle = level === 'x' ? '#ff7373' : `rgb(88 183 245 / ${0.1 + level / 10})`;
    pen.fillRect(...square(shard));
  });
  pen.strokeStyle = '#fff';
  pen.lineWidth = 1.5;
  pen.strokeRect(...square(chosen));
}

function shardUnder({ offsetX, offsetY }) {
  const column = Math.floor(offsetX / grid.cell);
  const shard = Math.floor(offsetY / grid.cell) * grid.columns + column;
  return column < grid.columns && shard >= 0 && shard < grid.shards ? shard : null;
}

export function onHeatClick(choose) {
  canvas.addEventListener('mousemove', (e) => { canvas.title = shardUnder(e) == null ? '' : `shard ${shardUnder(e)}`; });
  canvas.addEventListener('click', (e) => shardUnder(e) != null && choose(shardUnder(e)));
}
