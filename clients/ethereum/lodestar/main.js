// Usage: main.js beacon ARGUMENT... validator ARGUMENT...
// Runs both commands in one process, as `lodestar dev` does, so that a node loads their modules once.
import "./node_modules/@chainsafe/lodestar/lib/applyPreset.js";
import { getLodestarCli } from "./node_modules/@chainsafe/lodestar/lib/cli.js";
import { validatorHandler } from "./node_modules/@chainsafe/lodestar/lib/cmds/validator/handler.js";
import { validator } from "./node_modules/@chainsafe/lodestar/lib/cmds/validator/index.js";

// After a SIGTERM, the beacon node ends the process once it has stored its state.
validator.handler = (options) => validatorHandler(options, { exitOnShutdown: false });
const cli = getLodestarCli().fail((message, error) => {
  console.error(error?.stack ?? message);
  process.exit(1);
});
const commandLine = process.argv.slice(2);
const validatorIndex = commandLine.indexOf("validator");
await cli.parseAsync(commandLine.slice(0, validatorIndex));
await cli.parseAsync(commandLine.slice(validatorIndex));
