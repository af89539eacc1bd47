// Joins two socket.io servers by the classic adapter, two by the sharded one and two by that of streams, until its input ends. It prints a line after each round.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { createAdapter, createShardedAdapter } from "@socket.io/redis-adapter";
import { createAdapter as createStreamsAdapter } from "@socket.io/redis-streams-adapter";
import { createClient } from "redis";
import { Server } from "socket.io";
import { io } from "socket.io-client";

const ports = process.argv.slice(2);

// serve returns a server, and the one user that it has.
async function serve(adapter, port) {
  const publisher = createClient({ url: `redis://127.0.0.1:${port}` });
  const subscriber = publisher.duplicate();
  await Promise.all([publisher.connect(), subscriber.connect()]);
  const http = createServer().listen(0, "127.0.0.1");
  const server = new Server(http, { adapter: adapter(publisher, subscriber) });
  server.on("connection", (socket) => socket.join("room"));
  await once(http, "listening");
  const user = io(`http://127.0.0.1:${http.address().port}`, { transports: ["websocket"] });
  await new Promise((resolve) => user.once("connect", resolve));
  await subscriber.ping(); // Its subscriptions have been answered.
  return { server, user };
}

const pairs = [];
for (const adapter of [createAdapter, createShardedAdapter, (client) => createStreamsAdapter(client, { channelPrefix: "streams" })]) {
  pairs.push([await serve(adapter, ports[0]), await serve(adapter, ports.at(-1))]);
}

let going = true;
process.stdin.on("end", () => (going = false)).resume();
for (let round = 1; going; round++) {
  for (const pair of pairs) {
    const { server } = pair[round % 2];
    const heard = pair.map(({ user }) => new Promise((resolve) => user.once("news", resolve)));
    server.to("room").emit("news", round);
    assert.deepEqual(await Promise.all(heard), [round, round]);
    const sockets = await server.fetchSockets();
    assert.deepEqual(sockets.map(({ id }) => id).sort(), pair.map(({ user }) => user.id).sort());
  }
  console.log(round);
}
process.exit();
