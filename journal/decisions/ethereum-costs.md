# Costs, budgets and memory of Ethereum runs

Date: 2027-01-10

## Problem

A scenario of [the Ethereum target](ethereum-target.md) took about 200 core-seconds, and the budgets of the search and of triage assumed
runs of a second. Nothing kept an executor from starting a cluster that its machine's memory could not hold.

## Evidence

Single measurements, most on an overloaded machine.

| Run | Before | After |
|---|---|---|
| A scenario of the search | About 200 core-seconds | About 90, from 47 to 239 |
| Lodestar's start | 40 core-seconds, 2 GiB | 11, 0.45 GiB |
| 16 nodes, 1,200 validators | 406 core-seconds, 6.1 GiB | 355, 2.7 GiB |
| 64 nodes, 128 validators | 1,298 core-seconds, 9.8 GiB | 731, 5.9 GiB |

Lodestar's start went into the KZG setup, its signature workers and module resolution. A sync committee with 6 of its 32 seats in use
about halved a run. Node.js's compiler flags gained nothing. With 4 nodes, the step cache repeats a run in up to 2 seconds and branches
one in 3 to 25. With 16 nodes and 3 GiB of cache it gained nothing: 170, 155 and 174 core-seconds, against a target of 100.

Second runs at 16 and 64 nodes had equal digests. A campaign on a wrong whistleblower reward in Prysm named Prysm in its second scenario, and had
minimized the report within 1,430 core-seconds. Starting from the smallest cluster, the minimizer reached 2 nodes and 1 rule in 97 seconds,
and ended after 321.

## Decision

- Budgets come from one measured run, which is cached on disk for a daemon with a slow start.
- Each budget allows a minimum number of runs, however costly. For such a daemon, the minimizer first tries one node for each client.
- An executor reserves `limits.resident_mib` for each node before a run. A declared size is known before the first process starts.

## Not done

Confirming a finding still takes 200 replays, which exceeds 2 core-hours. With 8 GiB of cache, a 16-node branch takes 126 core-seconds.
Admission does not correct a declared size that is too small.
