"""The space of deleted objects comes back, whichever host has to free it."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from lab import Labs, via
from waiting import eventually


@pytest.mark.bug("B915")
def test_a_new_owner_frees_what_a_batch_delete_has_left(labs: Labs) -> None:
    lab = labs.start(rtt="50ms")
    [tenant] = lab.tenants
    heir = lab.others(tenant)[0]
    lab.admin("tenant", "set-quota", tenant.name, "150GiB")
    s3, keys = lab.s3(tenant), list(map(str, range(1000)))
    s3.create_bucket(Bucket="bucket")
    s3.put_object(Bucket="bucket", Key="film", Body=bytes(100 << 20))
    with ThreadPoolExecutor(10) as pool:
        list(pool.map(lambda key: s3.copy_object(Bucket="bucket", Key=key, CopySource="bucket/film"), keys))
        pool.submit(s3.delete_objects, Bucket="bucket", Delete={"Objects": [{"Key": key} for key in keys]})
        eventually("they are gone", lambda: s3.list_objects_v2(Bucket="bucket", MaxKeys=2)["KeyCount"] == 1)
        lab.move(tenant, heir)

    def used_bytes() -> int:
        return int(lab.ask(via(tenant, heir), "INFO", "memory").split(b"used_memory:")[1].split()[0])

    eventually("their space is back", lambda: used_bytes() < 200 << 20)
