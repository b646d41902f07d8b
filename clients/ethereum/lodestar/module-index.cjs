// Node.js takes 40,000 file system calls to find Lodestar's modules, in each thread. The build records the
// results in an index, and a node looks them up. A module that is not in the index is resolved as usual.
const fs = require("node:fs");
const { registerHooks } = require("node:module");

const INDEX_PATH = `${__dirname}/module-index.json`;
const ROOT_URL = `file://${__dirname}/`;
const isRecording = !fs.existsSync(INDEX_PATH);
// By importing directory and specifier: the module's path and format.
const index = isRecording ? {} : JSON.parse(fs.readFileSync(INDEX_PATH, "utf8"));

registerHooks({
  resolve(specifier, context, resolveDefault) {
    const { parentURL = "", conditions } = context;
    const directory = parentURL.slice(ROOT_URL.length, parentURL.lastIndexOf("/"));
    const key = `${directory} ${specifier}`;
    if (!conditions.includes("import") || !parentURL.startsWith(ROOT_URL) || specifier.includes(__dirname)) {
      return resolveDefault(specifier, context);
    }
    if (key in index) {
      const [path, format] = index[key];
      return { url: ROOT_URL + path, format, shortCircuit: true };
    }
    const result = resolveDefault(specifier, context);
    if (isRecording && result.url.startsWith(ROOT_URL)) {
      index[key] = [result.url.slice(ROOT_URL.length), result.format ?? null];
    }
    return result;
  },
});

if (isRecording) {
  const encodeIndex = () => JSON.stringify(Object.fromEntries(Object.entries(index).sort()));
  process.on("exit", () => fs.writeFileSync(INDEX_PATH, encodeIndex()));
}
