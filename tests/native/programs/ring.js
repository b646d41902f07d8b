// Sends a line to the next node, and finalizes on the previous node's line. Arguments: two ports.
const crypto = require("node:crypto");
const fs = require("node:fs/promises");
const net = require("node:net");

const [ownPort, nextPort] = process.argv.slice(2).map(Number);
net.createServer((socket) =>
  socket.once("data", (line) => console.log(`finalized height=1 value=01 weights= detail=${line.toString("hex")}`)),
).listen(ownPort, "127.0.0.1");

async function sendLine() {
  const order = [];
  await Promise.all([0, 1, 2, 3].map((name) => fs.writeFile(`/data/file-${name}`, "x").then(() => order.push(name))));
  let sum = 0;
  // Long enough for the compilers to run.
  for (let value = 0; value < 2_000_000; value++) sum += String(value).length;
  const file = await fs.open("/data/new", "w");
  await file.write(`${order} ${sum} ${crypto.randomUUID()} ${Math.random()} ${process.hrtime.bigint()}\n`);
  await file.sync();
  await file.close();
  await fs.rename("/data/new", "/data/line");
  net.connect(nextPort, "127.0.0.1").write(await fs.readFile("/data/line"));
}

setTimeout(sendLine, 10);
