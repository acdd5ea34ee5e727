# Bugs in files and S3

| Bug | Found by | Regression test |
|---|---|---|
| Every small copy or move by version 2 of the aws CLI was refused, for a header that it sends unasked | running that CLI | `test_a_copy_as_version_2_of_the_aws_cli_sends_it` |
| `s3s` leaves a repeated parameter out of a version 2 signature, but routes by it: the holder of a presigned URL could add `&tagging&tagging` or `&uploads&uploads` | reading `s3s` | `test_presigned_urls` |
| The test of a download that meets a bad block damaged no file, since segments were smaller than it assumed | it expected a refusal and got the object | the same test, which now fails if it finds nothing to damage |
| A connection that followed one good request with a bad one gave up its place in the tenant's limit and was no stranger either, so one tenant could take every connection of a host | Reading the code | `test_a_connection_that_no_tenant_answers_for_makes_room` |
| Documents of up to 8 MiB and listings were held outside the tenant's budget for transfers, one for each of its 4,096 connections | Reading the code | `test_unfinished_documents_fill_only_their_own_tenants_share` |
| The sweep of abandoned uploads made a ledger read for each idle tenant every hour | Reading the code | None: the read came back, to close a way round the gate |
| `s3s` drops the text of a CDATA section, so a batch delete of `report<![CDATA[&old]]>` deleted `report` and reported success. Such a section is now read as text | Reading `s3s` | `test_a_key_in_a_cdata_section_deletes_no_other_key` |
| `ListBuckets` without a page size built an answer for every bucket in memory, however many the quota allowed | Reading the code | `test_more_buckets_than_a_page_must_be_listed_in_pages` |
| Completing an upload with a full-object CRC64NVME, the default of version 2 of the aws CLI, spent 1.3 s on 10,000 parts in the library's combining of CRCs, inside the transaction and on a thread that serves other tenants. It now takes 7 ms | Reading `crc-fast`, then timing it | `combined_parts_have_the_crc_of_their_bytes` checks the new arithmetic, not its time |
| A listing without `encoding-type=url` sent a key's carriage return bare, so a client read `Icon\r` as `Icon\n`, a key that does not exist | Listing odd keys | `test_a_carriage_return_in_a_key_survives_a_listing_without_url_encoding` |
| A crafted `Authorization` header let a signed `PUT` copy another object, and `PUT /bkt%2Fbig` held 1 GiB in memory. [One parse](s3-one-parse.md) ended both | Reproduced on the first release | `test_s3_signatures.py`, and the `s3` fuzz target |
| Metadata beyond ASCII was stored, and then left out of the answer without a word | The same | `test_headers_beyond_ascii_come_back` |
| The host's clock decided object times, the end of a URL and the sweep; a time past 9999 then aborted every host that listed it | Moving one process's clock | `test_s3_time.py`, `an_object_that_a_hosts_clock_once_dated_past_9999_is_listed_read_and_deleted` |
| The segments of a cut-off upload counted against its retry until the next chore released them | Reproduced on the first release | `test_an_upload_that_was_cut_off_does_not_count_against_its_retry` |
| A file of 1.9 million pieces could not be removed, and a fold charged a sparse MiB in full | The same | `a_file_of_many_extents_is_removed_replaced_and_cut_by_small_transactions`, `scattered_bytes_are_charged_for_themselves_and_not_for_the_holes_between` |

## A refusal lost in a relay

A relayed PUT of 3 MiB under a wrong secret once got 503 `UNKNOWN` where 403 was due (`test_only_the_current_secret_works`). The
owner had answered and closed while the relay was still sending the body, as far as can be told: a test that holds the answer
back gets the same 503. Nothing was stored.

The first fix had the owner read on for two seconds before it closes a relayed link. That only narrowed the race: an answer that
took longer was still lost. Now a failed write no longer ends the relay's request, and only the read decides. The owner still
reads on, since a reset can drop an answer on its way. `crates/s3/src/http/tests.rs` has a test that fails without each.
