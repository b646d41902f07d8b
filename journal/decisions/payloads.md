# Nerova payloads: representation, generation and signatures

Date: 2027-01-08

Figures come from `tests/nerova/faulty_ledgers.py`: 34 one-line bugs in the ledger model, 5,000 scenarios of 16 nodes,
up to 20 hits minimized per bug. The same model wrote the bugs and the search, so they show convergence and
regressions, not the yield on unseen bugs. No seeded client bug was read or run.

## Values are relative to a predicted state

With literal nonces, deleting one transaction breaks every later one of its sender, and a literal "exactly the balance"
stops being a boundary when the genesis shrinks. So nonces, amounts, fees and expiries can be expressions
(`"balance+1"`), and the ledger model evaluates them step by step. The generator then needs no state of its own.

Checked against the three clients on 300 runs without faults: 1,092 of 1,107 non-empty blocks held exactly the predicted
transactions, and 83 of 83 clamped timestamps were exact. The first guess of 250 ms a height was wrong: it is 232 ms,
with a standard deviation of about 10 ms per height elapsed.

That spread is why an expiry cannot be aimed at a block's timestamp. Instead 6% of scenarios skew every clock so far
that timestamps are clamped, and so follow from the genesis.

The cost: saved scenarios depend on the predictor. A test pins the bytes to the plug-in version.

## Defaults

- `block_reward` is 0. With a reward by default, one reward bug would fire in every minimized scenario of its client.
- The default expiry is in 2096. 2^62 would itself trigger any bug that converts to nanoseconds or truncates.
- The proposer seed does not depend on the scenario seed, so reseeding keeps a fault schedule's proposers.

## One signature per bug

| Version | Signatures for 34 bugs | Bugs with one |
|---|---|---|
| Reset fields, drop steps, shrink magnitudes | 84 | 19 |
| Also fold history into the genesis, two genesis magnitude classes instead of four, trade stake for reward | 62 | 21 |
| The same, with the height of the divergence fixed as in the real minimizer | 68 | 20 |

The changes of the second row were measured only together. Reading the signatures, folding removed the variants that
differed in how an account became rich (node balance, rewards, an earlier transfer).

- Termination does not rest on each pass being careful. Passes propose anything, and one well-founded key filters.
- Magnitudes shrink to the *top* of each lower class. Shrinking to the bottom would leave a bug with a threshold inside
  a class stuck in whichever higher class it was hit in.
- A step is split into its own transaction if the bug allows, so "two bonds in a block" has one form.
- Making all transactions alike in one variant cut the full-queue bug from 1,018 runs to 180.
- Features are narrow on purpose. A trigger that is too narrow costs a repeated minimization; one that is too broad
  makes a second bug look like a duplicate.
- `forged` is no feature. A lenient decoder also admits the malformed transaction to its own mempool, and both routes
  should look alike.

What still splits:

- Reward bugs, into a fee form and a block-reward form. Converting the fee moves the divergence to height 1 or 2, which
  the minimizer rejects. With the height free, the overflowing product had one signature; with it fixed, three.
- Saturation bugs, which have several real routes to the limit.
- With stakes of 1, any unbond of 1 is also "the whole stake". The measurements use stakes of 10.

## Cost

Generation plus encoding took 1.1 to 1.5 ms a scenario at first. Drawing swarm features once per transaction, encoding
fewer pieces and skipping the evaluation of defaults removed 18% of the function calls. The best time seen since is
0.7 ms; on the same machine under a load of 20 it is 0.85 to 1.2 ms at 16 nodes and 1.1 to 1.6 ms at 64. The versions
were not timed alternately, so only the call count compares them. Features add 0.15 to 0.3 ms. The target of well under
0.7 ms is not met. A 16-node run takes 7.6 ms. The profile is flat, so the next step would be fewer transactions or a
compiled model.

## Histories

A history has up to three phases of up to 1,100 transactions, spread over many heights, in full blocks, or all at once.
Before the first phase and after each, a few transactions use the same addresses again, or repeat earlier transactions.
A history enables few other features, so that a frequent bug does not end the comparison early.

| Phase | Fills or ages |
|---|---|
| Traffic | Caches of transactions, and counters |
| Creations | The account table, up to 8,188 new accounts. Some phases roll every creation back. |
| Sweep | Caches of accounts: each in turn sends, receives or closes. |
| Cycle | Nonces, and the closings of one address |
| Stake changes | The queue, and the history of validator sets |
| Large transactions | Blocks, log records and catch-up batches |
