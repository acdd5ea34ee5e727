# A name is not an identity, and a number is not a quantity

## The problem

Four faults had one shape. Something was addressed by a name, or by nothing, and reached whatever bore that name later.

| What | Was bound to | Is bound to |
|---|---|---|
| An auditor's certificate | the tenant's name | its id |
| A repeated `tenant create` | the name, by advice to rotate the secret | the secrets that this creator offered, in `--attempts` |
| A `usage` file | nothing: a plain digest | the host, by a keyed tag, and one counter, by a random id |
| `host revoke` | any name at all | names that nothing else bears |

`names.rs` has customers fight over one name at random, and `usage.rs` has hosts copy, forge and rewind their files.

## Bills

The report was of a copied file. A tag stops that, and forgery, which the plain digest had allowed too. It does not stop replay: a host puts an old file back,
the operator bills the fall as zero as the guide said, and the host puts the new file back.

| Option | Verdict |
|---|---|
| Anchor the counts | A write for every read, or a loss at each crash anyway |
| Tell operators to bill only above the highest total so far | Safe, but a retired host's share is then given away again |
| **The command keeps each counter's highest value** | Totals never fall. The price is one file beside `admin.toml` |

Counts from before the tag cannot be told from forged ones. Dropping them would have made every total fall at the upgrade, so they are believed once, at the first reading.

Old auditors' files are refused. Nothing in them says which tenant they were for, and the ledger does not know when they were made.

## Quantities

`30M` was months, and a quota of `4` was bytes. One parser now refuses what could be meant in two ways. The fleet file's settings are not parsed a second time:
`init` hands them to the node's own flags, so no unit is written that cannot start.
