# B1471: an import did not ride out a host that was cut off

## Found by

The model that checked a record of clients' requests.

## How it showed

The first `--address` was cut off from its fleet. The import exited 1 after a minute, though three other addresses served the tenant.

## Cause

Each new connection went to the first address that took one.

## Fix

Each begins with the address after the last one used. The first question is tried once for each address.

## Test

`pytest tests/clients -k B1471`.

## Cost

None.
