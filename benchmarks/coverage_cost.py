"""The cost of measuring coverage: python benchmarks/coverage_cost.py CAMPAIGN.toml [SHARE]...

Runs equal work units with each share of probed nodes, alternately. Prints CPU time relative to the first
share, the lines that were seen, and the memory of the process.
"""

import resource
import statistics
import sys
import time
from pathlib import Path

from forkhunt.engine.local import create_engine
from forkhunt.files.loading import load_campaign
from forkhunt.model.coverage import merge_coverage
from forkhunt.model.work import COVERAGE_SHARE, ExploreRequest

EVENT_BUDGET = 600_000
WARM_UP_COUNT = 5
REPEAT_COUNT = 25


def main():
    campaign, builds = load_campaign(Path(sys.argv[1]))
    shares = [float(text) for text in sys.argv[2:]] or [0.0, COVERAGE_SHARE, 1.0]
    engine = create_engine(campaign.protocol, builds)
    corpus = engine.explore(ExploreRequest(0, EVENT_BUDGET)).corpus
    seconds, coverage = {share: [] for share in shares}, {share: {} for share in shares}
    for seed in range(1, 1 + WARM_UP_COUNT + REPEAT_COUNT):
        for share in shares[:: (-1) ** seed]:
            started = time.process_time()
            result = engine.explore(ExploreRequest(seed, EVENT_BUDGET, corpus=corpus, coverage_share=share))
            seconds[share].append(time.process_time() - started)
            coverage[share] = merge_coverage([coverage[share], result.coverage])
    for share in shares:
        pairs = zip(seconds[share], seconds[shares[0]], strict=True)
        ratios = [value / baseline for value, baseline in pairs][WARM_UP_COUNT:]
        lines = {name: item.executed.count_lines() for name, item in sorted(coverage[share].items())}
        print(f"share {share}: {statistics.median(ratios):.2f} ({min(ratios):.2f}-{max(ratios):.2f})", lines)
    print(f"peak RSS: {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024} MiB")


if __name__ == "__main__":
    main()
