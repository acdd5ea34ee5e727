# What the fixes of 0.5.0 cost

Each [bug's page](bugs/README.md) has its own cost, and [the volumes' fixes](volume-fixes-cost.md) have a page of figures.

## The main job

`scripts/bench peak mix --seconds 20`, with release builds of `af76db5` and `5a618aa` in turn, three times each, on an idle virtual machine with 32 AMD EPYC cores. Nothing was tuned.
No request failed, and none of about 175,000 checked answers in each run was wrong. Every run is given, with waits in ms.

| Case | Figure | `af76db5` | `5a618aa` |
|---|---|---|---|
| `peak` | A write's p50 | 33.8, 33.2, 34.1 | 33.7, 33.9, 33.9 |
| | Its p99 | 36.0, 35.1, 38.3 | 36.1, 36.5, 36.6 |
| | A host's µs for a write | 754, 719, 929 | 876, 871, 884 |
| | The boot after a kill, s | 0.33, 0.25, 0.29 | 0.27, 0.30, 0.27 |
| `mix` | A write's p50 | 34.0, 33.5, 34.3 | 33.8, 34.4, 34.2 |
| | Its p99 | 36.8, 36.2, 37.2 | **67.8, 69.2, 68.8** |
| | A host's µs for a write | 932, 953, 959 | 827, 983, 880 |
| | The boot after a kill, s | 0.43, 0.31, 0.33 | **11.41, 11.30,** 0.33 |

The mix's p99 rose by one round trip, which fits the second one that an object's write now takes for [its date](bugs/B15-dates-in-the-future.md). The slow boots are [B138](bugs/B138-slow-boot-after-the-mix.md).

## The same, on later code

Each pair of columns is one comparison, made in the same way.

| Case | Figure | `af76db5` | `22b3ed3` | `af76db5` | `2d4c46d` |
|---|---|---|---|---|---|
| `peak` | A write's p50 | 33.7, 34.6, 33.8 | 34.5, 34.8, 34.3 | 33.3, 33.5, 33.3 | 33.5, 33.2, 33.9 |
| | Its p99 | 36.0, 37.9, 36.4 | 38.0, 39.5, 37.4 | 35.3, 35.7, 35.5 | 36.1, 35.1, 36.6 |
| | A host's µs for a write | 774, 840, 796 | 1036, 891, 1013 | 825, 744, 847 | 850, 895, 809 |
| | The boot after a kill, s | 0.29, 0.34, 0.28 | 0.32, 0.29, 0.30 | 0.29, 0.28, 0.27 | 0.33, 0.28, 0.29 |
| `mix` | A write's p50 | 34.7, 34.6, 34.1 | 34.7, 34.7, 34.5 | 33.6, 33.5, 33.7 | 34.0, 33.8, 33.9 |
| | Its p99 | 38.5, 38.1, 37.2 | **69.8, 69.8, 69.2** | 36.1, 35.6, 36.3 | **68.2, 67.8, 67.8** |
| | A host's µs for a write | 940, 1090, 912 | 1065, 1111, 1090 | 810, 779, 831 | 1012, 934, 845 |
| | The boot after a kill, s | 0.40, 0.48, 0.33 | 0.32, 0.37, 0.39 | 0.33, 0.33, 0.32 | 0.35, 0.32, 0.33 |

The final code:

| Case | Figure | `af76db5` | `ac3f574` |
|---|---|---|---|
| `peak` | A write's p50 | 33.5, 33.6, 33.9 | 33.6, 33.6, 33.9 |
| | Its p99 | 35.6, 35.9, 36.5 | 35.9, 35.8, 36.7 |
| | A host's µs for a write | 913, 840, 788 | 872, 858, 911 |
| | The boot after a kill, s | 0.30, 0.30, 0.31 | 0.27, 0.30, 0.29 |
| `mix` | A write's p50 | 34.0, 33.7, 34.4 | 33.9, 34.4, 34.4 |
| | Its p99 | 36.9, 36.2, 37.4 | **68.1, 69.1, 68.9** |
| | A host's µs for a write | 858, 902, 906 | 880, 930, 1059 |
| | The boot after a kill, s | 0.32, 0.39, 0.37 | 0.30, 0.39, 0.36 |
