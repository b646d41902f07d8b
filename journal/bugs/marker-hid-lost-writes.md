# The marker hid lost writes, and missing keys invented them

Date: 2027-01-10

## Problems

| Case | Result |
|---|---|
| The only checked template is a `put` on one of a few keys, as in the guide | The marker had the default key, which is the most popular one, and overwrote it. A loss of that key passed. |
| An earlier write has the marker's key | A node found it missing and stopped reading. That loss was then excused, and the later writes were never read. |
| A template that deletes keys has no `keys` | A correct daemon got a blocking `lost_write`. |

## Options

| Option | Outcome |
|---|---|
| Take a template without `keys` to change every key | Each status request would silently excuse all earlier writes. |
| Infer the keys from the variables that a template uses | A request that deletes a whole range has no variable. |
| Try each pair of templates before a campaign | It misses effects that depend on the values, and calls a real loss without faults a wrong description. |
| **Refuse a template without `keys` if any has a check (chosen)** | `keys = []` states that it changes nothing. The five bundled descriptions needed 60 such lines. |

The marker now takes a key that no request of the scenario uses, or else the last one, and a node does not read the writes that the marker replaced.

## Limits

- Wrong `keys`, a `submit` that overwrites a checked key, or an expiry that `skip` does not match still give a false report.
- If the scenario uses every key and the marker has no unique one, a loss of the last key passes in that run.

## Tests

`tests/daemons/test_lost_writes.py`.
