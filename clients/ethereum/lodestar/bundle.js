// Writes the entry module of each of Lodestar's two threads to app/, as one file with all of its imports.
// Loading thousands of modules would be most of the cost of a node's start.
import { readFile } from "node:fs/promises";
import { dirname, join, relative } from "node:path";
import { build } from "esbuild";

// Lodestar looks for a worker beside the module that starts it. Its other workers are off.
const ENTRY_PATHS = ["main.js", "node_modules/@lodestar/beacon-node/lib/network/core/networkCoreWorker.js"];
// Where the recipe packs app/, with node_modules.
const PACKED_DIRECTORY = "/app";
// These load native code or other files by computed paths, or preload.cjs changes them.
const EXTERNAL_PACKAGES = [
  "@chainsafe/hashtree",
  "@chainsafe/fast-crc32c",
  "@chainsafe/snappy-wasm",
  "@chainsafe/threads",
  "@crate-crypto/node-eth-kzg",
  "@fastify/swagger",
  "@fastify/swagger-ui",
  "@lodestar/native",
  "@node-rs/crc32",
  "@vekexasia/bigint-buffer2",
  "classic-level",
  "level",
  "snappy",
];

// A module finds its package.json through its own path.
const keepModulePaths = {
  name: "keep-module-paths",
  setup(builder) {
    builder.onLoad({ filter: /\.m?js$/ }, async ({ path }) => {
      const packedPath = join(PACKED_DIRECTORY, relative(".", path));
      const contents = (await readFile(path, "utf8"))
        .replaceAll("import.meta.url", JSON.stringify(`file://${packedPath}`))
        .replaceAll("import.meta.dirname", JSON.stringify(dirname(packedPath)));
      return { contents };
    });
  },
};

await build({
  entryPoints: ENTRY_PATHS,
  entryNames: "[name]",
  outdir: "app",
  bundle: true,
  platform: "node",
  format: "esm",
  external: EXTERNAL_PACKAGES,
  plugins: [keepModulePaths],
  banner: { js: 'const require = process.getBuiltinModule("node:module").createRequire(import.meta.url);' },
  logLevel: "error",
});
