// A user renames herself on one app server, and her next request reaches another.
//
// Each server has its own Cascade gateway, which reads from a follower in its region. The
// token in her cookie keeps the second server from showing her old name.
//
//     cascade dev --regions 2
//     npm ci && node rename.js 127.0.0.1:7019 127.0.0.1:7023
import Redis from "ioredis";

const connect = (address) => new Redis(`redis://${address}`);

// Returns the token for the user's cookie.
async function rename(cascade, user, name) {
  const key = `{${user}}:name`;
  await cascade.set(key, name);
  return cascade.call("CS.TOKEN", key);
}

async function show(cascade, user, token) {
  const [, name] = await Promise.all([cascade.call("CS.RESUME", token), cascade.get(`{${user}}:name`)]);
  return name;
}

const [firstServer, secondServer] = process.argv.slice(2, 4).map(connect);
for (const name of ["Ada", "Grace"]) {
  const cookie = await rename(firstServer, "u42", name);
  console.log(await show(secondServer, "u42", cookie));
}
await Promise.all([firstServer.quit(), secondServer.quit()]);
