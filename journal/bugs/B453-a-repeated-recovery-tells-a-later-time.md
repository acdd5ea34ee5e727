# B453: A repeated `tenant recover` told a later time than its tenant had

## How it showed

With the same `--attempts` file, a second run succeeded and printed the time of the newest point, though the first run had made the tenant from an older one. The operator would tell the customer that writes up to that
time were back. A second run that named another source succeeded too.

## Cause

The file had only the new name and the secrets. Each run printed the time of the point that it had chosen itself.

## Fix

For a recovery or a clone, the file's heading also names the source, and each secret has its point's time beside it. The file of `tenant create` is unchanged.

## Test

`test_a_repeated_recovery_tells_of_the_point_that_made_its_tenant`.
