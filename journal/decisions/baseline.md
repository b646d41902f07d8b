# The baseline

Date: 2027-01-08

The tag `baseline` is commit 7ac8bc18a715870167f354382b3eadb88a1d796e. Later versions are measured against it.

On a loaded 32-core AMD EPYC, `python benchmarks/throughput.py --jobs 14 --scenarios 100000` gave 568,446 deliveries,
236 heights and 18.1 scenarios per core-second, with 0 divergences, 15 runs with lag and 41 with a stall. `make demo` from a
fresh clone took 108 s on 8 cores after set-up, and saved 11 findings.
