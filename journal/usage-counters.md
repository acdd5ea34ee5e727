# Counting requests and traffic for billing

Billing took one `tenant show` for each tenant, 25 minutes for the fleet, and had no requests or traffic at all. The question
was where the counts should live. Only the winner was built.

| Option | Verdict |
|---|---|
| In the tenant's region | Exact, and it moves with the tenant. But every read would become a commit, and each would void a consent to a restore |
| In the ledger | Writes from every host, for numbers that the host can already see on the wire |
| Prometheus series | 400,000 of them at 1,000 hosts |
| In memory, with the command keeping totals in a file | A restart loses everything since the last run, which may be a month |
| **One small file on each host, summed by the command** | One sync every 30 seconds, and none on an idle host |

The first draft saved only on a timer. A crash could then lower a total that had been billed, and a reader cannot tell that
from a counter that began again at zero. So a host saves before it reports.

Counts are kept by the tenant's id, so a name that is used again starts from zero. A host and its clones start from the same
file, so the command believes the highest of them, and not their sum. The host can rewind or edit the file. That is accepted:
it changes a bill, and no tenant's data.
