// Node.js loads this before Lodestar. It defers two allocations, and changes no result.
const kzgLibrary = require("@crate-crypto/node-eth-kzg");
const { pubkeyCache } = require("./node_modules/@lodestar/native/src/pubkeys.js");

// Each thread precomputes tables for blobs, which takes 4 CPU seconds. Now their first use does.
const { DasContextJs } = kzgLibrary;
kzgLibrary.DasContextJs = {
  create(options) {
    let context;
    const getMethod = (_target, name) => {
      context ??= DasContextJs.create(options);
      return context[name].bind(context);
    };
    return new Proxy({}, { get: getMethod });
  },
};

// Lodestar reserves keys for 90 days of deposits, which with these short epochs is 1.2 GiB. The cache can grow.
const MAX_RESERVED_KEY_COUNT = 4096;
const { ensureCapacity } = pubkeyCache;
pubkeyCache.ensureCapacity = (capacity) => ensureCapacity(Math.min(capacity, MAX_RESERVED_KEY_COUNT));
