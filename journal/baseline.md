# The baseline

The tag `baseline` is `aecb487`, the first commit at which a stock client's write was anchored end to end and `keelbox bench`
ran. Later versions are measured against it with the same flags.

Its first run was on a 32-core virtual machine at a load average of 57, shared with compilers: 3 hosts of 133 tenants, one copy,
1,200 writes/s each, the ledger 30 ms away. It gave a least wait of 31.2 ms, a p50 of 36.7 and a p99 of 56.8. That says more
about the machine than the code, and from then on figures were taken on idle ones.

On an idle machine, `1fbbc5f`, a few commits later and with the same write path, gave these in three runs. All answers were right.

| Load | Least | p50 | p99 | Target |
|---|---|---|---|---|
| 3 hosts of 133 tenants, 1,200 writes/s each | 31.9, 31.8, 32.0 ms | 34.9, 33.6, 33.7 ms | 43.2, 36.0, 35.7 ms | p99 of 40 ms, none under 30 |
| One tenant, 64 connections, 10,000 writes/s | 31.9, 32.0, 31.8 ms | 33.7, 33.7, 33.5 ms | 35.8, 36.3, 35.5 ms | the rate |

The machine was short of processor time during the first run.

## Against the last code

`aecb487` and `ca80251` in turn on an idle machine, one copy, p99 in ms. At these loads the two cannot be told apart.

| Load | Baseline | Last |
|---|---|---|
| 3 hosts, 1,200 writes/s each, 8 s | 37.7, 35.5, 35.9 | 35.5, 36.3, 35.9 |
| One tenant, 64 connections, 10,000 writes/s, 4 s | 35.0, 35.2, 35.7 | 35.0, 35.2, 35.9 |
