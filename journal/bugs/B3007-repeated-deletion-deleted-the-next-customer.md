# B3007: a repeated deletion deleted the name's next customer

## Found by

A model, testing the archive.

## How it showed

With two hosts down, a deletion got 503 though it was in force. Another customer signed up under the name and wrote. The advised repeat got 200, and deleted that customer.

## Cause

A deletion took whichever tenant had the name, and no request could name an id.

## Fix

Every order takes an optional id (`admin/src/named.rs`). A deletion without one is refused if another tenant has had the name (at first [only for a day](B3294-guard-trusts-a-stale-date-in-an-id.md)), and lists both ids. With the earlier id it succeeds and changes nothing. [The design](../names-and-ids.md) has the options.

## Test

`pytest tests/clients -k B3007`.

## Cost

A script that deletes and makes one name again and again must give `--id`. Deleting a tenant by name reads its group's list of reused names, a page for each 1,024.
