# Libraries for plumbing

Date: 2027-01-08

Three pieces of plumbing were custom code instead of library calls.

## The blocking HTTPS pool

The command line cannot share the nodes' aiohttp client, whose import would dominate `forkhunt gate`. Its own pool on
`http.client` was 100 lines. urllib3 replaces it with 40.

| `forkhunt gate`, 15 alternating runs, load 45 on 32 cores | Minimum | Median | Maximum |
|---|---|---|---|
| Hand-written pool | 0.196 s | 0.270 s | 0.574 s |
| urllib3 | 0.252 s | 0.368 s | 0.812 s |

The difference is urllib3's import. urllib3 limits connections, and not concurrent handshakes, so a limit of 8
connections to each server replaces that of 2 handshakes. Both keep the requests that queue during an outage from each
paying for a handshake. urllib3 has no hedging, so that stays in `cluster/admin/client.py`.

## Line numbers in TOML and JSON errors

The scanners stay. These options were read about, and not built:

- `tomllib`, `tomlkit` and `json` return no positions of values.
- `json-source-map` has had no release since 2022, and does nothing for TOML.
- tree-sitter has positions, but no key paths. Tracking tables and array indexes is most of each scanner, so it would
  add three native dependencies and remove only the token patterns.

## Key paths in msgspec's errors

The three patterns stay. A `ValidationError` has only its text. pydantic has structured errors, but would need a second
definition of every record.
