// The reasons of a verdict, each cause once, with who must act and how.

import { createDisclosure, createElement } from "./dom.js";
import { formatQuantity } from "./format.js";
import { createLink } from "./view.js";

/** A click selects the whole command. */
export const createCommand = (command) => createElement("kbd", command);

export function createStep({ owner, action, command, waiver_command: waiverCommand }) {
  return createElement(
    "div.step",
    createElement("div", "For ", createElement("b.step-owner", owner), ": ", createElement("span.step-action", action)),
    createElement("div.step-command", createCommand(command)),
    waiverCommand ? createElement("div.step-waiver", "Or an admin accepts it: ", createCommand(waiverCommand)) : "",
  );
}

function createMessage({ code, item, message }) {
  const element = createElement("div.reason", item ? createLink({ item }, message) : message);
  element.dataset.code = code;
  return element;
}

/** Return the children of one list item for each step. Consecutive reasons with one step share it. */
export function describeReasons(reasons) {
  const groups = [];
  for (const reason of reasons.filter((item) => !item.same_cause_as)) {
    const key = JSON.stringify([reason.owner, reason.action, reason.command, reason.waiver_command]);
    if (groups.at(-1)?.key !== key) groups.push({ key, members: new Map() });
    groups.at(-1).members.set(reason.message, reason);
  }
  return groups.map(({ members }) => {
    const [first] = members.values();
    const others = reasons.filter((reason) => first.item && reason.same_cause_as === first.item);
    const summary = `${formatQuantity(others.length, "more item")} with this cause`;
    return [...[...members.values()].map(createMessage), others.length ? createDisclosure(first.item, summary, ...others.map(createMessage)) : "", createStep(first)];
  });
}
