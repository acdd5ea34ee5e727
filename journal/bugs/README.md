# The bugs

Each page says who found the bug, how it showed, its cause, its fix and test, what the fix cost, and what failed. B1 to B111 were known in release 0.4.0, and the higher
numbers were found while they were being fixed. [The README](../../README.md#known-issues) says what a user can do about those that are open.
A *limit* is [not Keelbox's to fix](../settled-limits.md), and the manual states it.

| Bug | What happened | State |
|---|---|---|
| [B1](B1-move-closes-a-large-pipeline.md) | A move closed a relayed pipeline of large values | fixed |
| [B2](B2-sigterm-closes-amid-a-pipeline.md) | SIGTERM closed in the middle of a pipeline | fixed in part; the rest is a limit |
| [B3](B3-failover-closes-a-deep-pipeline.md) | A failover closed a deep pipeline | fixed |
| [B4](B4-woken-host-runs-an-abandoned-write.md) | A host that woke ran a write that its client had given up | fixed through `keelbox connect`; the rest is a limit |
| [B5](B5-reads-trail-a-write.md) | One stall made redis-py repeat a slow pipeline | fixed |
| [B6](B6-writes-behind-a-first-tryagain.md) | Writes ran behind a first `TRYAGAIN` | fixed in part; the rest is a limit |
| [B7](B7-ioredis-loses-its-watch.md) | A close let ioredis run a transaction without its `WATCH` | fixed in part; the rest is a limit |
| [B8](B8-exec-after-a-failed-watch.md) | `EXEC` ran after a `WATCH` that was too large | fixed |
| [B9](B9-django-redis-loses-increments.md) | django-redis lost increments | fixed |
| [B10](B10-a-reply-too-many.md) | A write got `FENCED` and ran, and each later reply came one late | fixed |
| [B11](B11-moves-give-errors.md) | Planned moves gave `FENCED`, `TRYAGAIN` or a close | fixed |
| [B12](B12-sigterm-and-node-redis.md) | SIGTERM makes node-redis reject commands | fixed in part; the rest is a limit |
| [B13](B13-write-behind-a-read.md) | A write behind a read was silent for 5 s | fixed |
| [B14](B14-floats-and-ranges.md) | Two replies differed from Valkey's | fixed |
| [B15](B15-dates-in-the-future.md) | Listed dates lay in the future | fixed |
| [B16](B16-restore-confuses-dates.md) | A restore took dates back | fixed |
| [B17](B17-pause-cuts-a-download.md) | A short pause cut a download | fixed |
| [B18](B18-broken-relay-gives-400.md) | A broken relay gave a final 400 | fixed |
| [B19](B19-uploads-outlast-their-secret.md) | Uploads outlasted their secret | fixed |
| [B20](B20-unsigned-header-overrules-signed.md) | An unsigned header overruled a signed one | fixed |
| [B21](B21-version-2-listings.md) | A listing URL in version 2 listed the whole bucket | fixed |
| [B22](B22-options-are-dropped.md) | Three options of writes were dropped | fixed |
| [B23](B23-zeros-in-an-append.md) | A kill left zeros inside an append | fixed |
| [B24](B24-open-file-has-no-blocks.md) | An open file showed no blocks | fixed |
| [B25](B25-half-an-answer-looks-whole.md) | Half an answer ended as a whole one | fixed |
| [B26](B26-dropped-output-exits-0.md) | A run exited 0 though its output was dropped | fixed |
| [B27](B27-direct-read-into-a-mapping.md) | A direct read into a mapping lost its bytes | fixed |
| [B28](B28-shown-and-not-stored.md) | A punch's edge, and a write to a set-id file, were shown and not stored | fixed |
| [B29](B29-a-kill-fails-anothers-call.md) | One process's kill fails another's call | a limit |
| [B30](B30-old-overdraft-counts-again.md) | An overdraft that had ended counted again | fixed |
| [B31](B31-unexecutable-program-takes-over.md) | A run that could not execute its program took the volume over | fixed |
| [B32](B32-new-file-is-dated-early.md) | A new file was dated before an earlier write | fixed |
| [B33](B33-two-histories.md) | Two histories of one group matched | fixed in part; the rest is a limit |
| [B34](B34-lone-replica-cuts-its-log.md) | A lone replica took damage for a torn tail | fixed |
| [B35](B35-running-host-erases-foreign-log.md) | A running host erased another fleet's log | fixed in part; the rest is a limit |
| [B36](B36-zeroed-log-header.md) | Nine zeroed bytes hid a whole log file | fixed |
| [B37](B37-damaged-keys-in-the-log.md) | Damaged keys made a host's own disk another fleet's | fixed |
| [B38](B38-btrfs-healing-beside-a-reader.md) | On btrfs, healing beside a reader zeroed good blocks | fixed |
| [B39](B39-long-log-file-on-a-host.md) | On a host, a damaged length had a log file read whole | fixed |
| [B39](B39-long-file-on-a-replica.md) | A damaged length aborted a replica | fixed |
| [B40](B40-time-goes-back.md) | `TIME` went back | fixed |
| [B41](B41-hung-mirror-delays-heads.md) | A hung mirror kept heads from the healthy one | fixed |
| [B42](B42-heads-saved-late.md) | A host that was killed had not saved its newest head | fixed |
| [B43](B43-clone-on-an-old-disk.md) | A clone on an old disk displaced the working owner | fixed |
| [B44](B44-late-write-past-a-stopped-clock.md) | A replica with stopped clocks lets in a late write | a limit |
| [B45](B45-reinstate-forgets-a-move.md) | `reinstate` forgot a move | fixed |
| [B46](B46-restore-hides-the-loss.md) | A restore hid what it would lose | fixed |
| [B47](B47-used-token.md) | A used token passed for another backup | fixed |
| [B48](B48-late-orders.md) | An interrupted command undid a later one | fixed |
| [B49](B49-revoke-takes-the-last-copy.md) | `host revoke` took a tenant's only copy | fixed |
| [B50](B50-replayed-logins-are-billed.md) | A relay's logins were billed | fixed |
| [B51](B51-overlapping-usage.md) | Overlapping runs of `usage` billed twice | fixed |
| [B52](B52-lost-tenant-is-denied.md) | A tenant that the ledger had lost was denied | fixed in part; the rest is a limit |
| [B53](B53-upgrade-refuses-a-reinstated-tenant.md) | The upgrade refused a tenant that 0.3.0 had reinstated | fixed |
| [B54](B54-anchors-outlive-fences.md) | `audit` broke when anchors outlived fences | fixed |
| [B55](B55-rewind-past-expired-fences.md) | A rewind past expired fences, and lost revocations | fixed |
| [B56](B56-old-admin-file.md) | Old bundles decided how many copies a tenant got | fixed |
| [B57](B57-unread-replies.md) | Unread replies filled a replica's memory | fixed |
| [B58](B58-input-buffer-kept-for-life.md) | A connection kept its input buffer, uncharged | fixed |
| [B59](B59-unread-lists-of-volumes.md) | Unread lists of volumes took memory without bound | fixed |
| [B60](B60-uploads-pass-their-limit.md) | Unfinished uploads took disk without limit | fixed |
| [B61](B61-clock-past-9999.md) | A clock past 9999 ended a host | fixed |
| [B62](B62-idle-copies-are-not-charged.md) | Idle copies are not charged | fixed |
| [B63](B63-a-failing-disk-never-fails-over.md) | A failing disk never fails over | fixed |
| [B64](B64-placement-keeps-choosing-a-host-that-has-failed.md) | Placement keeps choosing a host that has failed | fixed |
| [B65](B65-one-upload-makes-healthy-disks-pass-for-slow.md) | One upload makes healthy disks pass for slow | fixed |
| [B66](B66-a-failed-move-leaves-a-tenant-unwritable.md) | A failed move leaves a tenant unwritable | fixed |
| [B67](B67-a-seed-leaves-a-tenant-unserved.md) | A seed leaves a tenant unserved | fixed |
| [B68](B68-a-dead-block-refuses-a-whole-mirror.md) | A dead block refuses a whole mirror | fixed |
| [B69](B69-one-bad-block-stops-every-backup.md) | One bad block stops every backup | fixed |
| [B70](B70-a-takeover-fills-a-host-without-room.md) | A takeover filled a host without room | fixed |
| [B71](B71-a-change-of-mirrors-voids-uploads.md) | A change of mirrors voids uploads | fixed in part; the rest is open |
| [B72](B72-a-hung-only-mirror-is-replaced-late.md) | A hung only mirror is replaced late | fixed |
| [B73](B73-reads-stall-when-the-last-mirror-dies.md) | Reads stall when the last mirror dies | fixed |
| [B74](B74-a-lifetime-with-no-leader-stops-its-tenant.md) | A lifetime with no leader stops its tenant | fixed |
| [B75](B75-expired-keys-fail-reads.md) | Expired keys fail reads | fixed in part; the rest is open |
| [B76](B76-uploads-overrun-the-mirrors.md) | Uploads overran the mirrors | fixed |
| [B77](B77-deletes-free-nothing-on-a-full-disk.md) | Deletes freed nothing on a full disk | fixed |
| [B78](B78-deletes-fail-while-another-program-fills-the-disk.md) | Deletes failed while another program filled the disk | fixed in part; the rest is open |
| [B79](B79-large-writes-get-no-enospc.md) | Large writes hung or ended the run, where `ENOSPC` is promised | fixed in part; the rest is open |
| [B80](B80-ledger-fills-past-its-reserve.md) | The ledger filled a small disk past its reserve | fixed |
| [B81](B81-failed-restore-keeps-its-copy.md) | A failed restore kept its copy | fixed |
| [B82](B82-renamed-keys-keep-their-space.md) | Renamed keys keep their space | fixed |
| [B83](B83-backlog-on-slow-links.md) | A backlog never crossed slow links | fixed |
| [B84](B84-the-first-group-stops-other-groups.md) | The first group stopped other groups | fixed in part; the rest is open |
| [B85](B85-hosts-ignore-a-drain.md) | Hosts ignored a drain after a reinstatement | fixed |
| [B86](B86-lost-fences-refuse-a-tenant.md) | A lost file of fences refused a healthy tenant | fixed in part; the rest is a limit |
| [B87](B87-stalled-tenant-pages-nobody.md) | A tenant whose writes all stalled paged nobody | fixed |
| [B88](B88-flood-starves-old-strangers.md) | A flood starved other strangers, and a tenant through them | fixed |
| [B89](B89-unread-replies-lock-neighbours-out.md) | Unread replies locked neighbours out | fixed |
| [B90](B90-cursors-outlive-their-tenants.md) | Cursors outlived their tenants | fixed |
| [B91](B91-long-work-stops-a-neighbour.md) | Long work stops a neighbour | fixed |
| [B92](B92-slow-uploads-stop-small-requests.md) | Slow uploads stopped small requests | fixed |
| [B93](B93-signal-at-start.md) | A signal at the start left the run unkillable | fixed |
| [B94](B94-write-after-truncating-a-huge-file.md) | A write after truncating a huge file hung the run | fixed |
| [B95](B95-stops-too-soon-or-never.md) | SIGTERM ended a run too soon, and Ctrl-C never | fixed |
| [B96](B96-patience-grows.md) | A run waited ever longer on silent hosts | fixed |
| [B97](B97-slow-transfers-are-cut.md) | Slow transfers were cut | fixed |
| [B98](B98-metadata-cannot-be-relayed.md) | Much metadata could not be relayed | fixed |
| [B99](B99-appends-are-overcharged.md) | Many appends to one key were always refused | fixed |
| [B100](B100-early-clients-are-reset.md) | Early clients were reset as the program began to listen | fixed |
| [B101](B101-small-upload-gets-no-time.md) | A small upload got no time for its body | fixed |
| [B102](B102-a-move-starts-a-lifetime-late.md) | A move starts a lifetime late | fixed |
| [B103](B103-vanished-peer-on-older-kernels.md) | Before Linux 6.15 a vanished peer lasted 2 minutes | fixed |
| [B104](B104-new-lifetime-voids-the-consent.md) | A lifetime that has just begun voids the consent to a restore | fixed |
| [B105](B105-resume-forgets-a-moved-tenant.md) | Resume forgets a moved tenant | fixed |
| [B106](B106-dev-after-revoke.md) | `dev` never started again after `host revoke` | fixed |
| [B107](B107-init-undoes-edits.md) | `init` undid a removed line, and a failed run changed every node | fixed |
| [B108](B108-written-on-the-old-ledger.md) | A tenant that was written on an old ledger stays refused | not a fault |
| [B109](B109-misleading-commands.md) | Commands that misled | fixed |
| [B110](B110-pasted-input.md) | A pasted token and a `ca.pem` with a byte order mark were refused | fixed |
| [B111](B111-interrupted-backup.md) | An interrupted backup left a hidden file | fixed |
| [B112](B112-unknown-write-lands-late.md) | A write that a relay had answered `UNKNOWN` landed over a newer one | fixed |
| [B113](B113-multi-fenced-though-exec-ran.md) | `MULTI` got `FENCED` though its `EXEC` ran | fixed |
| [B114](B114-error-to-multi-shifts-replies.md) | An error to `MULTI` shifted go-redis's replies | fixed |
| [B115](B115-writers-pass-the-quota-together.md) | Writers that reached the quota together ended the run | fixed |
| [B116](B116-go-redis-has-one-time-out.md) | One stall made go-redis write twice | fixed |
| [B117](B117-keyv-hides-refused-writes.md) | Keyv, set up as the guide said, reported refused writes as stored | fixed |
| [B118](B118-a-mirror-on-a-failed-drive-counts-as-whole.md) | A mirror on a failed drive counts as whole | fixed |
| [B119](B119-the-reserve-never-shrinks.md) | The reserve never shrank | fixed |
| [B120](B120-commands-on-an-old-ledger.md) | Commands appended to a ledger that had gone back | fixed |
| [B121](B121-a-restore-unshares-copies.md) | A restore unshared copies | fixed |
| [B122](B122-log-file-eaten-while-copied.md) | A log file was removed while the operator copied it in | fixed |
| [B123](B123-overlapping-attempts.md) | Overlapping runs of `create --attempts` lost the secret | fixed |
| [B124](B124-audit-hides-a-reinstated-restore.md) | `audit` hid a restore that was reinstated | fixed |
| [B125](B125-a-disk-that-is-handed-over-is-never-served.md) | A disk that is handed over is never served | fixed |
| [B126](B126-a-retired-host-stays-a-mirror.md) | A retired host stays a mirror | fixed |
| [B127](B127-status-forgets-a-revocation.md) | `status` forgot a revocation at the next election | fixed |
| [B128](B128-format-on-a-taker.md) | A new fleet never started a group that was taken | fixed |
| [B129](B129-reading-an-expired-key-voids-a-consent.md) | Reading an expired key voids a consent | fixed |
| [B130](B130-broken-input-looks-whole.md) | An input that broke looked whole | fixed |
| [B131](B131-printing-a-file-hangs.md) | Printing a file hung the run | fixed |
| [B132](B132-run-gives-up-and-evicts.md) | A run that gave up had evicted the running one | fixed |
| [B133](B133-swapped-disks-get-the-wrong-labels.md) | Swapped disks got the wrong labels | fixed in part; the rest is a limit |
| [B134](B134-fork-across-the-upgrade.md) | `reinstate` sees a fork across 0.3.0's fences | a limit |
| [B135](B135-deposit-with-a-numeric-id.md) | The guide's deposit paid a numeric id twice | fixed |
| [B136](B136-second-lost-mirror.md) | A second lost mirror stopped its tenant for 5 s | fixed |
| [B137](B137-late-refusal-moves-tenants.md) | One slow packet moved the tenants of a restarted host | fixed |
| [B138](B138-slow-boot-after-the-mix.md) | Hosts can take 11 s to serve again after a kill | fixed |
| [B139](B139-new-leader-waits-for-the-hung-one.md) | A new leader waited for the hung one to tell the time | fixed |
| [B140](B140-owner-stops-before-a-slow-reader.md) | An owner's stop gave errors to a relayed client that read slowly | fixed |
| [B141](B141-steady-client-holds-up-a-stop.md) | A steady client held up the stop of a whole fleet | fixed in part; the rest is a limit |
| [B142](B142-health-after-the-alerts-clear.md) | A host took itself for cut off when its neighbour started | fixed |
| [B150](B150-download-looks-newer.md) | A download looks newer than its listed object | fixed |
| [B151](B151-short-cut-in-a-pause.md) | A cut of 20 s reset a client that had paused | fixed |
| [B152](B152-an-aborted-transaction-revives-a-key.md) | A key that an aborted transaction found gone came back | fixed |
| [B153](B153-killed-writer-leaves-an-old-time.md) | A killed writer left new bytes under an old time | fixed |
| [B154](B154-clients-take-every-descriptor.md) | Clients took every descriptor, and the run never reached the fleet again | fixed |
| [B155](B155-sigterm-cuts-a-slow-reader.md) | SIGTERM cut the output for a slow reader | fixed |
| [B156](B156-a-told-deadline-changes.md) | A deadline that was told changed with no write | fixed |
| [B157](B157-a-write-that-came-with-a-handshake.md) | A host that woke ran a write that had come with a handshake | fixed |
| [B158](B158-checked-writes-end-the-run-at-the-quota.md) | A checked write into a hole ended the run at the quota | fixed |
| [B159](B159-the-tail-of-a-backed-up-pipeline.md) | A host that woke ran the tail of a pipeline that had been given up | fixed |
| [B160](B160-reused-name-revives-a-tenant.md) | A name that was often reused brings a deleted tenant back | fixed |
| [B161](B161-old-usage-file-raises-a-bill.md) | A `usage` file in the old format raises a bill | fixed |
| [B162](B162-long-branch-looks-like-a-fork.md) | A branch of over 128 fences looks like a fork | a limit |
| [B170](B170-output-to-a-vanished-peer-exits-0.md) | A run exited 0 though its output to a vanished peer was dropped | fixed |
| [B171](B171-a-move-fails-s3-requests.md) | A planned move gave S3 requests a 503 | fixed |
| [B172](B172-s5cmd-empties-a-folder.md) | `s5cmd sync --delete` empties its folder when a listing fails | not a fault |
| [B173](B173-exec-tells-of-a-lost-write.md) | `EXEC` told of a write that was never anchored | fixed |
| [B174](B174-deleted-downloads-outlast-their-limit.md) | After a fence, downloads of deleted objects hold disk without limit | fixed |
| [B175](B175-a-follower-never-gets-the-backlog.md) | A follower that had missed a backlog never got it | fixed |
| [B180](B180-second-rewind-undoes-a-choice.md) | A second rewind brought back a write that was given up | fixed |
| [B181](B181-given-up-secret-is-hidden.md) | `--keep ledger` hid that a new secret was given up | fixed |
| [B182](B182-http10-upload-hangs-in-a-relay.md) | An upload in HTTP/1.0 hung in a relay | fixed |
| [B183](B183-lost-output-exits-0.md) | A command exited 0 though its output was lost | fixed |
| [B184](B184-written-files-replace-links.md) | Commands replaced links, pipes and devices | fixed |
| [B185](B185-second-login-is-fenced.md) | A second `AUTH` got `FENCED` in a move | fixed |
| [B186](B186-kept-log-files-multiply.md) | Kept log files multiplied in power cuts | fixed |
| [B187](B187-a-restore-request-keeps-the-quota-full.md) | Asking for a restore kept an empty tenant at its quota | fixed |
| [B188](B188-a-full-disk-saves-no-heads.md) | A full disk acknowledged deletes and saved no heads | fixed |
| [B189](B189-django-redis-counts-twice.md) | django-redis counted twice in a stall | fixed |
| [B190](B190-woken-host-runs-old-s3-writes.md) | A host that woke ran S3 writes of any age | fixed |
| [B191](B191-flush-does-not-break-a-watch.md) | A flush in the background did not break a `WATCH` | fixed |
| [B192](B192-reinstated-tenant-is-denied.md) | A lost tenant was denied as it was reinstated | fixed |
| [B193](B193-an-owners-stop-fails-relayed-reads.md) | An owner's stop failed S3 reads at other hosts | fixed |
| [B194](B194-a-signer-forgets-its-fence.md) | A host forgot a fence that it had signed for another | fixed |
| [B195](B195-former-owner-fences-a-login.md) | A former owner answered a login with `FENCED` | fixed |
| [B196](B196-a-last-copy-cannot-be-backed-up.md) | A last copy with a bad dead block could not be backed up | fixed |
| [B197](B197-advice-to-delete-for-a-tombstone.md) | `reinstate` advised deleting a living tenant to bring back a tombstone | fixed |
| [B198](B198-orders-beside-a-running-restore.md) | A running restore made its host look silent, and could be discarded | fixed |
| [B199](B199-requests-in-a-move-are-not-billed.md) | Requests that cross a move are not billed | fixed |
| [B200](B200-neighbours-close-a-pipeline.md) | Neighbours' slow readers closed a pipeline, and redis-py wrote twice | fixed |
| [B201](B201-an-adopted-disk-stays-unlabelled.md) | An adopted disk stayed without its label | fixed |
| [B202](B202-a-flood-delays-a-neighbour-at-its-address.md) | A neighbour at a flood's own address misses its time to connect | a limit |
| [B210](B210-a-run-short-of-resources-evicts.md) | A run that was short of descriptors or processes evicted the running one | fixed in part; the rest is open |
| [B211](B211-a-signal-ends-sync-early.md) | A signal ended `sync` before mapped stores were collected | fixed |
| [B212](B212-many-punches-end-the-run.md) | Many unaligned punches at once end the run | fixed |
| [B220](B220-a-hang-that-only-reads-meet.md) | A hung disk that no write met was not reported | fixed |
| [B221](B221-the-scrub-starts-again.md) | The scrub started again after each restart or move | fixed |
| [B222](B222-a-fence-on-a-dying-disk.md) | A tenant that was fenced as its disk died did not fail over | fixed |
| [B230](B230-a-short-pause-spoils-an-upload.md) | An upload that a relay's pause had spoilt failed only at its end | open |
| [B231](B231-a-copy-across-a-restore.md) | A copy that outlasted a restore undid a later PUT | fixed |
| [B232](B232-an-owner-cuts-off-a-slow-relayed-reader.md) | An owner cut off a relayed client that read slowly, and redis-py wrote twice | fixed |
| [B233](B233-a-short-reply-is-over-its-limit.md) | A reply of 15 MB was said to be over 64 MiB | fixed |
| [B234](B234-a-late-refusal-resets-an-upload.md) | A late refusal reset a boto3 upload | fixed |
| [B245](B245-writes-wait-for-an-idle-tenant.md) | Writes behind a bad dead block waited for the tenant to be idle | fixed in part; the rest is open |
| [B246](B246-a-secret-for-a-closed-output.md) | A secret was issued to a closed output | fixed |
| [B247](B247-tenants-for-a-file-that-is-refused.md) | `create-many` created its tenants, and then refused its file | fixed |
| [B248](B248-a-restore-holds-up-other-discards.md) | A restore held up the discards of other tenants | fixed |
| [B249](B249-a-waiting-discard-erases-a-later-restore.md) | A discard that had to wait erased what came later | fixed |
| [B250](B250-an-old-port-cuts-its-host-off.md) | A refused tenant cut off a host that had changed its address | fixed |
| [B251](B251-an-old-token-denies-its-restore.md) | The repeat of an earlier release's restore said that nothing had changed | fixed in part; the rest is a limit |
| [B252](B252-a-former-owner-refuses-a-restored-tenant.md) | A former owner went on refusing a restored tenant | fixed |
| [B253](B253-a-drain-ends-early.md) | A drain ended early beside a restart | fixed |
| [B254](B254-reinstate-takes-a-mistyped-name.md) | `reinstate` exited 0 for a mistyped name | fixed |
| [B255](B255-a-huge-timeout-panics.md) | A huge `--timeout` was a panic | fixed |
| [B256](B256-a-lost-clone-stops-a-takeover.md) | Beside a mirror's lost clone, a cut-off owner is not taken over | fixed |
| [B260](B260-descriptors-on-their-way.md) | One stalled run kept the same user's other runs from starting | fixed |
| [B261](B261-folders-changed-their-numbers.md) | Folders outside the volume got a new inode number twice a second | fixed |
| [B262](B262-munmap-on-older-kernels.md) | Before Linux 6.16, a later call could pass the stores of a `munmap` | fixed in part; the rest is a limit |
| [B263](B263-output-to-dev-tty.md) | Output to `/dev/tty` was dropped once a program had redirected its streams | fixed |
| [B264](B264-exec-beside-a-refused-write.md) | On Linux 6.12, an `exec` beside a refused write stopped the run for good | fixed |
| [B265](B265-replaced-file-in-a-user-namespace.md) | In a user namespace, a file that is replaced beside a mount never shows | fixed |
| [B266](B266-a-killed-sandbox-hangs-the-run.md) | A run did not end when its sandbox's first process was killed | fixed |
| [B267](B267-a-replaced-replica-outvotes-the-right-log.md) | A replaced replica helped to outvote the only log with committed entries | fixed |
| [B268](B268-a-replaced-leaders-entry-lands-late.md) | A replaced leader's entry reached a follower's log after the floor was taken | fixed |
| [B269](B269-two-empty-replicas.md) | A group started by itself on two empty disks and one that was behind | fixed |
| [B270](B270-a-pause-looked-like-a-queue.md) | A host's short pause could look like a queue for 20 s | fixed |
| [B275](B275-committer-spun-behind-a-closed-gate.md) | The committer spun behind a closed gate | fixed |
| [B276](B276-quiet-trail-never-expired.md) | A quiet witness's trail never expired | fixed |
| [B280](B280-a-tenant-erases-its-bill.md) | A tenant erased its bill | fixed |
| [B281](B281-a-slow-owner-blocks-a-pipelines-writer.md) | A client timed out in writing a long pipeline to a relay | fixed |
| [B286](B286-loading-repeats-a-pipeline.md) | redis-py applied one increment 11 times | fixed |
| [B287](B287-database-one-lands-on-zero.md) | Commands for database 1 landed on database 0 | fixed |
| [B288](B288-the-lua-library-miscompiles.md) | The Lua library compiled some scripts wrongly | fixed |
| [B292](B292-half-closed-client.md) | An S3 client that shut its sending side got no answer | fixed |
| [B296](B296-state-outside-the-volume-went-back.md) | State outside the volume went back at each run | fixed |
| [B297](B297-simulated-barriers-stuck-after-a-write.md) | In the simulator, a barrier after a write never passed | fixed |
| [B298](B298-memory-grew-with-the-files.md) | The memory of `keelbox run` grew with the files in the kernel's cache | fixed |
| [B300](B300-expired-in-another-database.md) | A key that was found expired in another database could come back | fixed |
| [B305](B305-a-storm-of-copies.md) | Hosts that came back had their data copied elsewhere | fixed |
| [B306](B306-every-tenant-waits-for-the-last.md) | With two hosts lost, every tenant waited for the last copy | fixed |
| [B307](B307-a-dead-disk-keeps-its-tenants.md) | A dead disk kept its tenants | fixed |
| [B308](B308-no-leader-stops-a-tenant.md) | With no leader, a change of mirrors stopped a tenant | fixed in part; the rest is open |
| [B309](B309-an-order-behind-a-stuck-write.md) | An order behind a stuck write stopped all reads | fixed |
| [B310](B310-a-slow-link-starts-over.md) | On a very slow link, copies started over without end | fixed |
| [B311](B311-drain-and-revoke-at-size.md) | `host drain` gave up amid a copy, and `host revoke` read unpaced | fixed |
| [B312](B312-a-sound-disk-passes-for-slow.md) | A host handed its tenants over after a brief delay of its disk | fixed |
| [B315](B315-reinstate-succeeds-with-no-host.md) | `reinstate --yes` exited 0 with no host answering | fixed |
| [B316](B316-usage-misses-a-size.md) | `usage` gave no size for a healthy tenant | fixed |
| [B317](B317-restored-replica-was-not-synced.md) | A replica's restored disk was lost in the next power cut | fixed |
| [B318](B318-a-pause-put-the-time-ahead.md) | A pause could put a lone replica's time ahead | fixed |
| [B319](B319-a-relay-finds-the-heir-late.md) | A relay could reach a crowded host's heir after most idle tenants had been taken | fixed |
| [B320](B320-emptied-witness-files-pass-for-whole.md) | A witness's files that have lost their ends pass for whole | fixed |
| [B321](B321-locks-pass-the-gate.md) | A program's locks on the machine's files show before the gate | fixed in part; the rest is a limit |
| [B322](B322-a-relay-bills-nothing-that-it-drops.md) | Bytes that a relay does not pass on are not billed | fixed |
| [B323](B323-odd-logins-leave-a-client-astray.md) | After some refused logins for another tenant, writes land on the first | fixed |
| [B324](B324-the-scrub-excused-a-slow-disk.md) | The scrub's reads excused a slow disk | fixed |
| [B325](B325-heavy-overwrites-grew-without-limit.md) | Heavy overwrites grew a region without limit | fixed |
| [B358](B358-a-dropped-relay-closed-its-client.md) | A busy S3 relay could close its client as it dropped its link | fixed |
| [B359](B359-json-failures-printed-text.md) | With `--json`, a failure printed only text | fixed |
| [B360](B360-counts-walked-every-write.md) | Each `DBSIZE` in a transaction walked all its earlier writes | fixed |
| [B370](B370-old-cargo-stops-healing.md) | An old head's cargo keeps a reinstated tenant from healing | fixed |
| [B390](B390-sandboxes-died-of-freed-memory.md) | Shared sandboxes died of memory that they had freed | fixed |
| [B420](B420-a-check-outruns-the-repair.md) | A busy tenant was refused, where its next anchor would have repaired the ledger | fixed |
| [B450](B450-a-copy-misses-keys-after-a-restart.md) | `records import` and `export` missed keys if the other server restarted | fixed |
| [B451](B451-an-export-drops-a-hash-at-a-move.md) | `records export` left out a large hash if the tenant moved | fixed |
| [B452](B452-recovery-skips-a-deleted-name.md) | `archive recover` silently skipped a name that had been deleted | fixed |
| [B453](B453-a-repeated-recovery-tells-a-later-time.md) | A repeated `tenant recover` told a later time than its tenant had | fixed |
| [B454](B454-a-sandbox-dies-at-its-start.md) | One sandbox in 200 died at its start | fixed |
| [B455](B455-a-second-archiver-reports-damage.md) | An archiver reported damage when another had pruned | fixed |
| [B456](B456-a-replaced-tenant-counts-as-living.md) | A lost tenant counted as living for an hour after its name was used again | fixed |
| [B480](B480-a-forgotten-move-lost-a-write.md) | A forced ledger that had forgotten a move lost a write, silently | fixed |
| [B490](B490-a-restart-closes-a-waiting-call-in-order.md) | A restart closed a waiting outgoing connection in order | fixed |
| [B491](B491-a-quick-reset-counts-as-no-connection.md) | A peer's quick reset gave status 125 | fixed |
| [B492](B492-the-control-socket-tells-of-an-end.md) | The control socket told of a program's end before the gate | fixed |
| [B493](B493-a-subscriber-leaves-before-the-gate.md) | A subscriber's leaving showed before the gate | fixed |
| [B494](B494-a-killed-job-loses-its-status.md) | A job that the program's end killed could lose its status | fixed |
| [B495](B495-a-jobs-cut-output-looks-whole.md) | A job's output was cut, and its status was 0 | fixed |
| [B496](B496-bytes-for-a-lost-link-give-0.md) | Bytes for a linked run that was killed were dropped, with status 0 | fixed |
| [B500](B500-room-to-grow-was-kept-twice.md) | A host with volumes open refused moves that fitted | fixed |
| [B501](B501-starved-hosts-fenced-tenants.md) | Starved hosts once fenced 242 tenants, and 67 writes got `UNKNOWN` | open |
| [B502](B502-overlays-were-refreshed-once.md) | A program stopped seeing the machine's new files behind an overlay | fixed |
| [B530](B530-an-unsent-write-was-called-unknown.md) | A relay said `UNKNOWN` of an S3 write that it had never sent | fixed |
| [B531](B531-a-starved-roll-gave-unknown.md) | A rolling upgrade on a starved machine gave a write `UNKNOWN` | fixed |
| [B560](B560-a-begun-write-was-given-up.md) | A half-closed S3 client got 503 for a write that took effect | fixed |
| [B590](B590-a-recovery-took-the-wrong-point.md) | A recovery took the wrong point | fixed |
| [B591](B591-a-point-once-lacked-a-write.md) | A point once lacked a write that was acknowledged just before its time | fixed in part; the rest is a limit |
| [B592](B592-a-failed-recovery-left-files.md) | A failed recovery left its files until the host restarted | fixed |
| [B593](B593-a-paused-owner-outlasted-the-ledger.md) | An owner that was paused across the ledger's loss acknowledged a write that was then lost | fixed in part; the rest is a limit |
| [B594](B594-a-mirror-counted-without-its-heads.md) | A mirror counted after a move that it could not save | fixed |
| [B595](B595-an-old-owner-took-an-old-secret.md) | A cut-off owner took an old secret after a forced ledger had lost the rotation | fixed |
| [B596](B596-a-run-forgot-a-signal.md) | A run that had been told to stop first said that its output was held | fixed |
| [B597](B597-an-upload-timed-out-in-a-stop.md) | A large upload once timed out as a starved host stopped | open |
| [B600](B600-a-job-takes-half-its-input-for-whole.md) | A job took half its input for the whole | fixed |
| [B601](B601-bytes-for-a-refused-link-give-0.md) | Bytes for a link that reached no program were dropped, with status 0 | fixed |
| [B602](B602-a-failed-deploy-of-a-worker-gives-0.md) | `keelbox restart` gave 0 for a worker that died at its start | fixed in part; the rest is a limit |
| [B603](B603-force-and-give-up-name-each-other.md) | `ledger force` and `ledger give-up` sent the operator to each other | fixed |
| [B604](B604-a-reload-kills-a-restarting-run.md) | A signal to reload killed a run that was starting afresh | fixed |
| [B620](B620-a-simulated-cell-of-900-tenants.md) | A simulated cell of 900 tenants lost touch with a healthy ledger | fixed |
| [B630](B630-an-idle-tenant-stayed-with-a-dead-clone.md) | An idle tenant stayed with a dead clone for minutes | fixed in part; the rest is open |
| [B631](B631-audit-forgets-who-ordered-a-lost-change.md) | After a reinstatement, `audit` does not say who ordered the changes that the ledger had lost | fixed in part; the rest is a limit |
| [B640](B640-the-first-group-held-revocations-up.md) | With the first group down, a healthy group's secrets could not be taken back | fixed |
| [B641](B641-a-viewer-could-stop-writes.md) | A viewer could stop a tenant's writes | fixed |
| [B650](B650-a-rotation-gave-a-reinstated-secret.md) | `rotate-secret` could exit 0 with a secret that was already out | fixed |
| [B651](B651-the-highest-certificate-blocks-renewals.md) | A public certificate with the highest number blocks every renewal | fixed |
| [B652](B652-keep-ledger-revives-a-secret.md) | `reinstate --keep ledger` revives a rotated secret | fixed |
| [B660](B660-a-late-piece-outlived-a-failed-restore.md) | A failed restore left a part of its copy on a mirror | fixed |
| [B661](B661-a-large-half-closed-write-begins-late.md) | A large S3 write began over a second after its client had closed | fixed |
| [B662](B662-logins-timed-out-beside-a-flood.md) | A neighbour's logins timed out beside a flood | fixed in part; the rest is open |
| [B670](B670-a-crowd-went-to-one-host.md) | A crowd of sign-ups went mostly to one host | fixed |
| [B671](B671-tests-killed-reused-ids.md) | The tests killed strangers that had got their nodes' process ids | fixed |
| [B672](B672-a-cut-caught-a-move.md) | The independent check expected service from a tenant that was caught in a move | fixed |
| [B680](B680-a-revoked-host-was-missed.md) | `status` said `not hearing` of a revoked host | fixed |
| [B690](B690-a-resumption-lost-increments.md) | django-redis lost increments as its tenant was resumed | fixed |
| [B691](B691-two-callers-got-one-credential.md) | Two callers were given one credential | fixed |
| [B692](B692-newcomers-closed-a-callers-connection.md) | Newcomers closed the API's connections that awaited their first reply | fixed |
| [B693](B693-a-revoked-caller-kept-its-connections.md) | A revoked administrator kept its connections to the API | fixed |
| [B694](B694-a-refusals-end-loses-increments.md) | django-redis loses increments as a tenant's refusal ends | fixed |
| [B695](B695-a-repeated-clone-needed-its-source.md) | A repeated clone failed once its source was deleted | fixed |
| [B710](B710-an-older-head-passed-for-a-change.md) | A tenant's change could take an older head for its result | fixed |
| [B711](B711-a-long-secret-made-a-host-panic.md) | An order with a long secret made a host panic | fixed |
| [B730](B730-an-old-note-covered-unsynced-bytes.md) | An old note passed healed, unsynced bytes as durable | fixed in part; the rest is a limit |
| [B735](B735-forbidden-after-the-change-was-made.md) | An administrator that was revoked amid a change got `forbidden`, though the change was made | fixed |
| [B740](B740-a-printed-location-lost-its-space.md) | An archive's printed location could name another prefix | fixed |
| [B741](B741-a-new-group-waits-after-one-lost-disk.md) | A new ledger group waited for the operator after one lost disk | fixed in part; the rest is open |
| [B801](B801-a-rewind-across-a-power-cut-lost-writes.md) | A ledger that went back across a power cut lost writes in silence | fixed |
| [B802](B802-damaged-frames-passed-for-a-power-cut.md) | Damage to the last frames passed for a power cut | fixed |
| [B803](B803-a-forced-ledger-forgot-a-new-mirror.md) | A forced ledger forgot a new mirror | fixed |
| [B804](B804-reinstate-dropped-commits-beside-a-bad-block.md) | `reinstate` dropped intact commits beside a bad block | fixed |
| [B805](B805-forcing-undid-a-change.md) | Forcing undid a change whose command had succeeded | fixed |
| [B806](B806-revoke-shut-out-an-only-copy.md) | `host revoke` shut out an only copy | fixed |
| [B807](B807-drain-wrote-zeros-over-an-only-copy.md) | A drain wrote zeros over an only copy's unreadable block | fixed |
| [B808](B808-two-copies-in-one-zone.md) | A dead drive's copy was rebuilt in the owner's zone | fixed |
| [B809](B809-host-without-its-drive-drew-only-copies.md) | A host without its drive was given only copies | fixed |
| [B810](B810-files-put-back-were-not-synced.md) | Files that were put back took writes before they were synced | fixed |
| [B811](B811-abandoned-delete.md) | An abandoned deletion removed the next tenant of that name | fixed |
| [B812](B812-late-order-undoes-a-later-one.md) | An abandoned resumption undid a later suspension | fixed |
| [B813](B813-revoked-credential-comes-back.md) | A revoked credential came back | fixed |
| [B814](B814-a-delayed-deletion-erased-the-next-volume.md) | A delayed `volume delete` erased the next volume of that name | fixed |
| [B815](B815-a-runs-unknown-write-landed-late.md) | A run's write got `UNKNOWN`, and later landed over a newer one | fixed |
| [B816](B816-a-long-relayed-subscribe-dropped-channels.md) | A long relayed `SUBSCRIBE` left channels deaf | fixed |
| [B817](B817-scripts-drew-the-same-random-numbers.md) | Scripts that arrived together drew the same random numbers | fixed |
| [B818](B818-a-key-expired-in-the-transaction-that-set-it.md) | A key expired inside the transaction that set it | fixed |
| [B819](B819-keys-vanished-amid-a-transaction.md) | Keys vanished amid a transaction as others expired | fixed |
| [B820](B820-a-range-of-names-removed-other-members.md) | A range of names removed members outside it | fixed |
| [B821](B821-a-copy-took-a-plus-for-a-plus.md) | `s5cmd mv "a b"` copied `a+b`, and deleted its source | fixed |
| [B822](B822-the-time-of-a-read-let-a-stale-write-through.md) | The time of a read let a stale write through | fixed |
| [B823](B823-copy-beside-a-loading-server.md) | A copy beside a loading server skipped or overwrote keys | fixed |
| [B824](B824-database-in-a-urls-query.md) | `?db=1` was taken for database 0 | fixed |
| [B825](B825-part-of-a-key-was-copied.md) | A copy left a part of a large key, and exited 0 | fixed |
| [B826](B826-a-point-lacked-live-values.md) | A point lacked live values, though `--once` and `verify` passed | fixed |
| [B827](B827-a-longer-keep-erased-points.md) | A longer `--keep` erased points, unasked | fixed |
| [B828](B828-delayed-archivers-erased-live-packs.md) | Delayed archivers made a manifest again, and erased live packs | fixed |
| [B829](B829-an-archive-put-back-during-a-round-was-ruined.md) | An archive that was put back during a round lost its good manifest | fixed |
| [B830](B830-an-archiver-started-before-its-mount.md) | An archiver that started before its mount filed points in the wrong shards | fixed |
| [B831](B831-a-second-recovery-reused-secrets.md) | A second recovery gave the old secrets to new tenants | fixed |
| [B832](B832-a-cells-recovery-skipped-a-tenant.md) | A cell's recovery skipped a tenant, and exited 0 | fixed |
| [B833](B833-a-returning-host-undeleted-a-tenant.md) | A reused name was recovered with the deleted tenant's data | fixed |
| [B834](B834-a-busy-tenant-got-no-point.md) | A busy tenant never got a point | fixed |
| [B835](B835-an-expired-tenants-ciphertext-stayed.md) | An expired tenant's ciphertext stayed, and `forget` could not erase it | fixed |
| [B836](B836-a-url-in-a-header-escaped-its-limits.md) | A presigned URL, sent as a header, outlasted its limits | fixed |
| [B837](B837-a-revoked-subscriber-went-on-hearing.md) | A revoked subscriber went on hearing | fixed |
| [B838](B838-starting-replicas-had-no-roster.md) | Starting replicas obeyed a revoked operator, and refused an issued one | fixed |
| [B839](B839-revoked-operators-spares.md) | A revoked operator's spare bundles shut the real replicas out | fixed |
| [B840](B840-a-recovered-fleet-let-the-revoked-in.md) | A recovered fleet let a revoked operator in, and served a suspended tenant | fixed |
| [B841](B841-with-issued-spares-an-operator.md) | `--with-issued` spared another operator | fixed |
| [B842](B842-a-cut-off-host-finished-a-download.md) | A host that was cut off sent a whole download after a revocation | fixed |
| [B843](B843-a-program-read-its-secret-file.md) | A program could read its `--secret-file` | fixed |
| [B844](B844-tenants-pages-shared-an-origin.md) | Tenants' pages shared cookies and storage | fixed |
| [B845](B845-long-secret-aborts-hosts.md) | A creation with a long secret aborted every host | fixed |
| [B846](B846-a-publishing-script-passed-the-cap.md) | A script that published in a loop passed `--memory` | fixed |
| [B847](B847-rewriting-a-field-passed-the-cap.md) | A script that rewrote a field passed `--memory` | fixed |
| [B848](B848-ended-watches-kept-memory.md) | Watches that had ended kept their memory | fixed |
| [B849](B849-stalled-subscribers-passed-the-cap.md) | Stalled subscribers took a host past `--memory` | fixed |
| [B850](B850-messages-for-nobody-filled-a-new-host.md) | Messages for nobody filled a host that had just started | fixed |
| [B851](B851-failover-loses-messages-without-a-close.md) | A failover lost messages and left the subscriber open | fixed in part; the rest is open |
| [B852](B852-planned-change-loses-a-programs-messages.md) | Planned changes lost the messages of a program under `run --records` | fixed |
| [B853](B853-full-share-loses-a-programs-messages.md) | A full share made a program's subscriber miss messages | fixed |
| [B854](B854-two-moves-lose-messages.md) | A subscriber that was behind missed the messages between two moves | fixed |
| [B855](B855-unsubscribe-drops-messages.md) | `UNSUBSCRIBE` dropped messages that had been published | fixed |
| [B856](B856-long-pipeline-loses-subscriptions-and-watch.md) | A long pipeline lost messages and its `WATCH` | fixed |
| [B857](B857-subscriber-misses-a-write-and-its-message.md) | A new subscriber missed both a write and its message | fixed |
| [B858](B858-nil-beside-waiting-entries.md) | A blocking read gave nil beside entries that nobody took | fixed |
| [B859](B859-lua-stored-other-values.md) | Lua stored other values than Valkey's | fixed |
| [B860](B860-scripts-share-one-time.md) | Concurrent scripts got the same `TIME` | fixed |
| [B861](B861-time-goes-back-between-scripts.md) | `TIME` went back between scripts | fixed |
| [B862](B862-sscan-misses-members.md) | `SSCAN` missed members once its set was stored again | fixed |
| [B863](B863-resumed-tenant-answers-suspended.md) | A resumed tenant still answered `SUSPENDED` | fixed |
| [B864](B864-a-failed-write-appeared-after-a-force.md) | A write that got `TRYAGAIN` appeared after a forcing | fixed |
| [B865](B865-scripts-tryagain-is-reworded.md) | A script's own `TRYAGAIN` was reworded as having had no effect | fixed |
| [B866](B866-lag-counts-trimmed-entries.md) | A group's lag counted trimmed entries | fixed |
| [B867](B867-flush-breaks-watch-of-expired-key.md) | A flush broke the `WATCH` of a key that had expired | fixed |
| [B868](B868-script-sorts-a-set-in-storage-order.md) | `SORT BY nosort` of a set was not in order in a script | fixed |
| [B869](B869-a-date-undid-a-delete.md) | `If-Unmodified-Since` let a stale write undo a delete | fixed |
| [B870](B870-an-md5-in-a-url-was-ignored.md) | An MD5 in a presigned URL was not checked | fixed |
| [B871](B871-an-upload-with-nul-was-not-listed.md) | An upload whose key began with NUL was not listed | fixed |
| [B872](B872-a-failover-undid-a-deploy.md) | A failover undid a deploy | fixed |
| [B873](B873-a-fresh-start-took-half-an-input-for-the-whole.md) | A fresh start took half an input for the whole | fixed |
| [B874](B874-a-fresh-start-sent-its-output-nowhere.md) | A fresh start sent its output nowhere | fixed |
| [B875](B875-a-run-exited-0-though-nobody-got-its-output.md) | A run exited 0 though nobody got its output | fixed |
| [B876](B876-a-run-exited-0-though-its-writes-to-the-records-were-dropped.md) | A run exited 0 though its writes to the records were dropped | fixed |
| [B877](B877-a-restart-cut-an-answer-that-looked-whole.md) | A restart cut an answer that looked whole | fixed |
| [B878](B878-an-overtaken-deploy-reported-success.md) | An overtaken deploy reported success | fixed |
| [B879](B879-a-signal-fails-an-unlock.md) | A signal fails an unlock | a limit |
| [B880](B880-can-stop-said-yes-and-writes-stopped.md) | `can-stop` said yes, and the stop halted all writes | fixed |
| [B881](B881-a-cut-off-replica-looked-well.md) | A replica that reached no peer looked well | fixed |
| [B882](B882-hosts-failed-health-while-they-served.md) | With no leader, hosts that served failed `/health` | fixed |
| [B883](B883-a-repaired-rewind-paged-nobody.md) | A ledger that went back and was repaired paged nobody | fixed |
| [B884](B884-failed-revocation-revokes.md) | A revocation got 404, and had revoked | fixed |
| [B885](B885-clone-denied-a-tenant-that-appeared.md) | `tenant clone` said that no tenant was made, and one appeared | fixed |
| [B886](B886-a-sign-up-succeeded-with-no-mirror.md) | A sign-up succeeded for a tenant that took no writes | fixed |
| [B887](B887-audit-invented-a-restore.md) | `audit` invented a restore | fixed |
| [B888](B888-a-forcing-was-dated-1970.md) | A forcing was dated 1970 | fixed |
| [B889](B889-show-called-damaged-copies-whole.md) | `tenant show` called damaged copies whole | fixed |
| [B890](B890-status-called-a-finished-upgrade-unfinished.md) | `status` called a finished upgrade unfinished | fixed |
| [B891](B891-usage-hid-a-silent-host.md) | `usage` and `status` hid a silent host that had joined later | fixed |
| [B892](B892-bills-were-too-high.md) | Bills were too high | fixed |
| [B893](B893-once-passed-without-refused-tenants.md) | `archive run --once` exited 0 without refused tenants' writes | fixed |
| [B894](B894-the-archives-lag-is-too-low.md) | The archive's lag was too low after a move | fixed |
| [B895](B895-recovered-keys-ended-late.md) | Recovered keys ended up to 8 s late | fixed |
| [B896](B896-replacing-a-replica-shut-out-its-sibling.md) | Replacing a replica shut out a healthy machine of the same name | fixed |
| [B897](B897-a-full-ledger-spent-its-reserve-on-fences.md) | A full ledger spent its reserve on fences | fixed |
| [B898](B898-one-full-replica-deadlocked-its-group.md) | One replica that restarted on a full disk deadlocked its group | fixed |
| [B899](B899-forcing-finished-an-upgrade.md) | Forcing finished an upgrade | fixed |
| [B900](B900-an-unwritable-file-stopped-a-tenant.md) | One unwritable file stopped a tenant for good | fixed |
| [B901](B901-full-mirrors-left-a-tenant-on-a-dead-drive.md) | Full mirrors left a tenant on a dead drive | fixed |
| [B902](B902-a-dead-drives-room-admitted-writes.md) | A dead drive's free space filled the last mirror | fixed |
| [B903](B903-a-shared-full-disk-took-no-deletes.md) | Copies that shared a nearly full disk took no deletes | fixed |
| [B904](B904-a-large-tenant-could-not-move.md) | A tenant that was slow to verify could not move | fixed |
| [B905](B905-a-bad-sector-threw-a-tenant-between-hosts.md) | One bad sector threw a tenant between hosts | fixed |
| [B906](B906-writes-kept-an-only-copy-on-a-bad-disk.md) | Writes kept an only copy on a read-only disk | fixed |
| [B907](B907-a-full-only-mirror-stayed.md) | A full only mirror was never replaced | fixed |
| [B908](B908-a-handed-over-disk-could-not-start-its-tenant.md) | A dead host's disk could not start its tenant on another | fixed |
| [B909](B909-a-slow-disk-went-unnoticed.md) | A slow disk went unnoticed under large values | fixed |
| [B910](B910-sandboxes-filled-the-host.md) | Ordinary scripts' sandboxes filled the host | fixed |
| [B911](B911-a-runaway-script-held-the-long-thread.md) | A runaway script ran for 14 s, and failed a neighbour's writes | fixed |
| [B912](B912-leaked-connections-stop-a-neighbour.md) | Leaked connections stopped a neighbour's writes | fixed |
| [B913](B913-job-workers-end-at-a-failover.md) | Job workers take the errors of a failover for fatal | fixed in part; the rest is open |
| [B914](B914-noscript-for-ever.md) | `NOSCRIPT` for a script that the connection had sent | fixed in part; the rest is a limit |
| [B915](B915-quota-stays-used.md) | Quota stayed used after a client left, or a move met a batch delete | fixed |
| [B916](B916-tryagain-for-ever.md) | Work that could never fit got `TRYAGAIN` for ever | fixed in part; the rest is a limit |
| [B917](B917-two-large-scripts-never-succeed.md) | Two large scripts in one transaction never succeeded | fixed |
| [B918](B918-a-short-pause-killed-an-idle-program.md) | A short pause killed an idle program | fixed |
| [B919](B919-planned-changes-failed-a-program.md) | Planned changes failed a program | fixed in part; the rest is open |
| [B920](B920-a-link-reset-a-slow-reader.md) | A link reset a slow reader | fixed |
| [B921](B921-a-link-led-to-a-run-that-had-lost-its-volume.md) | A link led to a run that had lost its volume | fixed |
| [B922](B922-one-groups-outage-starved-other-tenants.md) | One group's outage kept points from healthy tenants | fixed |
| [B923](B923-a-damaged-shard-stopped-a-recovery.md) | One damaged shard stopped a fleet's recovery | fixed |
| [B924](B924-tenant-list-ignored-its-timeout.md) | `tenant list` ignored `--timeout` | fixed |
| [B925](B925-a-read-only-run-could-not-read-an-old-volume.md) | A read-only run could not read an old volume | fixed |
| [B926](B926-a-small-script-was-refused-for-garbage.md) | A small script was refused for its uncollected garbage | fixed |
| [B927](B927-scripts-on-long-strings-never-finished.md) | Scripts on long or similar strings never finished | fixed |
| [B928](B928-a-presigned-content-type-gets-501.md) | A presigned upload with a `Content-Type` got 501 | fixed |
| [B929](B929-an-emoji-fails-a-batch-delete.md) | One emoji failed a batch delete | fixed |
| [B930](B930-a-relayed-upload-never-hears-its-refusal.md) | A relayed upload never heard its refusal | fixed |
| [B931](B931-a-pause-after-a-move-cuts-a-download.md) | A pause of 1 s after a move cut a download | fixed |
| [B932](B932-a-revocation-leaves-a-moved-connection-open.md) | A revocation left a moved, idle connection open | fixed |
| [B933](B933-late-blmpop-takes-all.md) | A late `BLMPOP` took all from earlier waiters | fixed |
| [B934](B934-hexadecimal-time-out.md) | A blocking time-out in hexadecimal was refused | fixed |
| [B935](B935-a-fresh-start-forgot-nohup.md) | A fresh start forgot `nohup` | fixed |
| [B936](B936-a-deletion-leaves-its-last-writes-out.md) | A deletion leaves its last writes out of a running archive | fixed |
| [B937](B937-a-plain-revocation-ended-a-new-administrator.md) | A plain revocation ended an administrator that had just been issued | fixed |
| [B938](B938-create-took-a-drained-host.md) | `create --host` took a drained host | fixed |
| [B939](B939-sigterm-cut-an-api-request.md) | SIGTERM cut an API request that made headway | fixed |
| [B940](B940-a-killed-recovery-forgot-its-times.md) | A recovery that was killed forgot its points' times | fixed |
| [B1000](B1000-hosts-without-heads-removed-newer-segments.md) | Hosts that had lost their heads removed the newer segments | fixed |
| [B1001](B1001-forcing-lost-a-new-tenant.md) | Forcing lost a tenant that had just been created | fixed |
| [B1002](B1002-a-failed-mark-passed-for-written.md) | A mark of loss that had failed passed for written | fixed |
| [B1003](B1003-a-host-inspected-an-unchecked-head.md) | A host inspected a head that it had not checked | fixed |
| [B1004](B1004-a-replacement-gets-no-trail.md) | A replica that is replaced gets no trail | fixed |
| [B1005](B1005-a-known-rewind-did-not-wait-for-holders.md) | A host that knew of a rewind did not wait for the holders | fixed |
| [B1006](B1006-a-slow-disk-hid-every-stamp.md) | A slow disk hid every stamp | fixed |
| [B1007](B1007-a-fence-hides-earlier-stamps.md) | A fence that is made while the holders are down hides their stamps | fixed |
| [B1010](B1010-held-replies-renew-at-the-conversation.md) | A reply behind a time-out still doubled a pipeline's wait | fixed |
| [B1011](B1011-a-slow-read-renews-a-pipeline.md) | A slow read lets a pipeline outlast a single time-out | fixed in part; the rest is a limit |
| [B1020](B1020-an-abandoned-host-resume-undid-a-drain.md) | An abandoned `resume` of a host undid a later drain | fixed |
| [B1021](B1021-a-recovered-fleet-had-an-unlisted-operator.md) | A recovered fleet had an operator that it did not list | fixed |
| [B1022](B1022-a-time-out-in-doubt-said-forbidden.md) | A time-out in doubt could say `forbidden` | fixed |
| [B1023](B1023-no-operator-could-be-revoked-while-a-group-was-down.md) | No operator could be revoked while one ledger group was down | fixed |
| [B1040](B1040-a-blocking-pop-could-panic.md) | `BLPOP` could panic if its list went between two looks | fixed |
| [B1041](B1041-read-only-scripts-had-no-bound-for-the-host.md) | Read-only clients' scripts had no bound for the host | fixed |
| [B1042](B1042-an-embedded-enclave-lost-increments.md) | An embedded enclave that ran no scripts made django-redis lose increments | fixed |
| [B1043](B1043-union-sums-in-another-order.md) | `ZUNIONSTORE` added scores in another order than Valkey | fixed |
| [B1044](B1044-empty-score-bound.md) | An empty score bound got `ERR` | fixed |
| [B1045](B1045-range-of-names-goes-by-a-removed-member.md) | A range of names went by a removed member | fixed |
| [B1046](B1046-late-pattern-subscribers-pass-the-cap.md) | Late pattern subscribers took a new owner past `--memory` | fixed |
| [B1047](B1047-lifetime-starts-late.md) | A lifetime started late if its client had gone | fixed |
| [B1048](B1048-expiry-wakes-no-consumer.md) | A stream's expiry did not wake a blocked `XREADGROUP` | fixed |
| [B1049](B1049-reset-publisher-closes-subscribers.md) | A publisher that was reset closed the subscribers | fixed |
| [B1060](B1060-a-late-pruning-hides-new-points.md) | A pruning that outlasts an archive's being put back can hide another archiver's new points | fixed |
| [B1061](B1061-a-second-recovery-left-tenants-out.md) | A second recovery silently left tenants out | fixed |
| [B1062](B1062-a-recovery-guessed-who-had-a-name.md) | A recovery at a time gave a name its deleted tenant's data | fixed |
| [B1063](B1063-an-earlier-tombstone-excused-a-lost-tenant.md) | An earlier tenant's tombstone excused one that the ledger had lost | fixed |
| [B1064](B1064-a-damaged-decree-stopped-every-recovery.md) | One damaged decree stopped every recovery | fixed |
| [B1065](B1065-a-kill-beside-a-lost-pack-stopped-a-shard.md) | A kill beside a lost pack stopped a shard's points | fixed |
| [B1066](B1066-doubled-archivers-noted-no-deletion.md) | Two archivers in step never noted a deletion | fixed |
| [B1067](B1067-a-recovered-fleet-let-a-revoked-host-in.md) | A recovered fleet let a revoked host in | fixed |
| [B1068](B1068-an-unserved-tenants-suspension-was-missed.md) | The suspension of a tenant that was not served missed the archive | fixed |
| [B1069](B1069-a-resumed-tenant-came-back-suspended.md) | A resumed tenant was recovered suspended | fixed |
| [B1070](B1070-a-backup-verified-with-bytes-after-its-end.md) | A backup verified with bytes after its end | fixed |
| [B1071](B1071-a-new-archive-folder-was-not-synced.md) | A new archive's folder was not synced into its parent | fixed |
| [B1072](B1072-once-ignores-its-timeout-on-a-hung-bucket.md) | `archive run --once` ignores its timeout on a hung bucket | fixed |
| [B1073](B1073-a-full-archive-cannot-be-pruned.md) | An archive in a full store cannot be pruned | fixed |
| [B1074](B1074-a-run-as-root-leaves-its-own-folders.md) | A run as root leaves folders that the archiver's service cannot write | fixed |
| [B1075](B1075-a-second-recovery-at-a-time-refuses-quiet-tenants.md) | A second recovery at a time refuses quiet tenants | fixed |
| [B1080](B1080-a-last-mirror-could-be-dropped.md) | A last mirror could be dropped while the owner was not whole | fixed |
| [B1081](B1081-a-move-ignored-zones.md) | During a move, one zone could have every copy of a write | fixed |
| [B1082](B1082-an-import-raised-a-streams-counter.md) | A copy raised a stream's `max-deleted-entry-id` | fixed |
| [B1083](B1083-an-import-of-a-changing-source-exited-0.md) | An import exited 0 though its source was being written | fixed; the rest is not a fault |
| [B1084](B1084-an-unsyncable-only-copy-was-not-served.md) | An only copy on a read-only disk was neither read nor moved | fixed |
| [B1085](B1085-mapped-stores-stall-on-a-full-btrfs.md) | Stores through a mapping stall on a full btrfs | fixed in part; the rest is open |
| [B1086](B1086-an-only-copy-stays-on-a-disk-whose-syncs-hang.md) | An only copy stays on a disk whose syncs hang | fixed |
| [B1100](B1100-a-virtual-hosted-listing-looked-empty.md) | A listing with its bucket in the host's name got the list of buckets | fixed |
| [B1101](B1101-a-reader-could-evict-a-run.md) | A read-only client could end a run's connection | fixed |
| [B1102](B1102-held-reads-renew-a-stalled-pipeline.md) | Reads behind a stalled write doubled a pipeline's wait | fixed |
| [B1103](B1103-a-reads-date-is-after-a-write-that-it-missed.md) | A read's `Date` was after a write that it had missed | fixed |
| [B1104](B1104-a-close-hides-behind-other-bytes.md) | The API missed a close behind other bytes | fixed |
| [B1105](B1105-notes-of-reads-pass-the-memory-cap.md) | The notes of reads took a host past its memory cap | fixed |
| [B1106](B1106-a-move-beside-s3-writes-deadlocks-the-host.md) | A move beside S3 writes deadlocked the host | fixed |
| [B1120](B1120-a-typed-password-was-shown.md) | A typed password was shown | fixed |
| [B1121](B1121-an-early-ctrl-d-became-a-nul.md) | An early Ctrl-D became a NUL | fixed |
| [B1122](B1122-stalled-links-took-much-memory.md) | Stalled links took much memory | fixed in part; the rest is a limit |
| [B1123](B1123-the-postgresql-recipe-needed-no-password.md) | The PostgreSQL recipe needed no password | fixed |
| [B1124](B1124-a-run-broke-another-programs-password-prompt.md) | A run broke another program's prompt for a password | fixed |
| [B1125](B1125-a-restart-reset-a-whole-answer.md) | A restart reset a whole answer | fixed in part; the rest is a limit |
| [B1126](B1126-a-fresh-start-lost-relative-flags.md) | A fresh start lost the files of relative flags | fixed |
| [B1127](B1127-a-linked-secret-made-a-deploy-run-old-code.md) | A linked secret made a deploy run the old code | fixed |
| [B1128](B1128-a-run-exited-125-though-every-reply-was-read.md) | A run exited 125 though its program had read every reply | fixed in part; the rest is a limit |
| [B1140](B1140-a-resumed-coroutine-lost-its-locals.md) | A resumed coroutine lost its locals | fixed |
| [B1141](B1141-similar-long-keys-make-a-table-slow.md) | Similar long keys make a Lua table slow | fixed |
| [B1142](B1142-a-flat-script-was-called-nested.md) | A flat script was called "nested too deeply" | fixed |
| [B1160](B1160-virtual-hosted-request-reached-another-bucket.md) | A request with its bucket in the host's name reached another bucket | fixed |
| [B1161](B1161-a-version-2-url-drops-its-limits.md) | A presigned URL of version 2 drops its limits | fixed |
| [B1162](B1162-stopping-host-failed-an-s3-read.md) | A stopping host answered an S3 read with 503 | fixed |
| [B1163](B1163-a-reused-name-forgets-its-idempotency-key.md) | A reused name forgets its idempotency key | fixed |
| [B1164](B1164-revoking-an-operator-asks-no-choice.md) | Revoking an operator asks no choice about what it issued | fixed |
| [B1165](B1165-a-read-only-script-voids-a-restores-token.md) | A read-only script voids a restore's token | fixed |
| [B1166](B1166-fewer-copies-stop-an-older-administrator.md) | After `copies` is lowered, an older administrator's file creates no tenant | fixed |
| [B1167](B1167-a-named-zone-is-taken-for-none.md) | A time with a named zone is said to name none | fixed |
| [B1200](B1200-a-new-tenants-owner-had-not-synced-its-creation.md) | A new tenant's owner had not synced its creation | fixed |
| [B1201](B1201-unreadable-files-passed-for-examined.md) | Files that could not be read passed for examined | fixed in part; the rest is a limit |
| [B1220](B1220-two-stories-with-thin-margins.md) | Two of the simulator's stories failed on some schedules | open |
| [B1240](B1240-a-secret-changed-the-files-around-it.md) | `--secret-file` changed how the files around it were shown | fixed |
| [B1241](B1241-a-restart-ran-the-old-release.md) | A restart right after a deploy ran the old release | fixed |
| [B1242](B1242-a-long-paste-lost-lines.md) | A long paste lost lines | fixed |
| [B1243](B1243-a-redirected-job-lost-what-it-left-running.md) | A redirected job lost what it had left running | fixed |
| [B1244](B1244-ctrl-c-missed-the-foreground-job.md) | Ctrl-C missed the foreground job of a redirected run | fixed |
| [B1245](B1245-btrfs-refused-healed-bytes.md) | Btrfs refused healed bytes | fixed |
| [B1246](B1246-a-host-did-not-start-on-a-full-xfs.md) | A killed host served nothing on a full XFS | fixed in part; the rest is open |
| [B1260](B1260-a-recovery-at-a-time-failed-for-later-tenants.md) | A recovery at a time failed for tenants that did not yet exist | fixed |
| [B1261](B1261-a-buckets-rules-defeated-the-archive.md) | A bucket's expiry rule or versions defeated the archive, unnoticed | fixed |
| [B1262](B1262-init-refused-a-new-fleet-with-more-groups.md) | `init` refused the new fleet that the manual advised for more ledger groups | fixed |
| [B1263](B1263-the-lag-left-out-unserved-tenants.md) | `status` said that the archive had every write of a tenant that was not served | fixed |
| [B1264](B1264-an-old-note-outranked-a-later-suspension.md) | An old note outranked a later suspension in the archive | fixed |
| [B1265](B1265-a-recovery-skipped-a-tenant-whose-name-was-taken.md) | A recovery silently skipped a tenant whose name was taken | fixed |
| [B1266](B1266-a-recovery-used-a-drained-host.md) | A recovery put tenants on a drained host | fixed |
| [B1267](B1267-a-reused-label-stopped-recoveries.md) | A reused label stopped every recovery in a recovered fleet | fixed |
| [B1280](B1280-an-only-copy-was-slow-to-take-writes-again.md) | An only copy was slow to take writes after its disk had recovered | fixed |
| [B1281](B1281-a-tombstone-hid-a-lost-tenant-from-status.md) | An earlier tenant's tombstone hid a lost one from `status` | fixed |
| [B1282](B1282-a-slow-clock-hung-a-host.md) | A host whose clock ran slow hung, and looked alive | fixed |
| [B1283](B1283-an-ending-node-could-abort.md) | A node that was ending could abort | fixed |
| [B1284](B1284-a-full-disk-kept-an-excused-peer-out.md) | A replica with no room kept an excused peer out | fixed |
| [B1285](B1285-a-revocation-shut-out-a-replicas-sibling.md) | A revocation shut out the sibling of an appointed replica | fixed |
| [B1286](B1286-a-revocation-shut-out-a-replica-replaced-amid-an-upgrade.md) | A revocation shut out a replica that was replaced amid an upgrade | fixed |
| [B1287](B1287-a-recovered-fleet-obeyed-ended-spares.md) | A recovered fleet obeyed a revoked operator's spares | fixed |
| [B1288](B1288-can-stop-ignored-a-few-hosts-broken-links.md) | `can-stop` ignored the broken links of a few hosts | fixed |
| [B1289](B1289-sign-ups-went-to-full-hosts.md) | Sign-ups went to hosts with full disks | fixed |
| [B1290](B1290-another-operator-used-the-spares-up.md) | A replica could not be replaced once another operator had used its spares up | fixed |
| [B1300](B1300-backup-deadlocked-the-host.md) | A backup beside a program deadlocked the host | fixed |
| [B1301](B1301-pop-passed-over-a-key-with-elements.md) | `BLPOP` passed over a key that had an element | fixed |
| [B1302](B1302-date-of-a-read-was-not-noted.md) | A read's `Date` matched a later upload | fixed |
| [B1303](B1303-deleted-objects-files-can-linger.md) | A deleted object's files can linger after a new generation | not a fault |
| [B1304](B1304-btrfs-with-room-is-called-full.md) | A btrfs with room is called full beside a scratch file | fixed |
| [B1320](B1320-key-expires-before-the-time-told.md) | A key expired inside the script that dated it by `TIME` | fixed |
| [B1321](B1321-refused-login-forgotten-at-a-resumption.md) | A refused login was forgotten after a resumption | fixed |
| [B1322](B1322-move-brings-a-flushed-script-back.md) | A move brought a flushed script back | fixed in part; the rest is a limit |
| [B1323](B1323-unsubscribe-confirmed-past-a-gap.md) | `UNSUBSCRIBE` was confirmed past a dropped message | fixed |
| [B1324](B1324-error-of-a-handler-raised-again.md) | An `xpcall` handler's error was raised again | fixed |
| [B1325](B1325-woken-client-passes-over-a-wrong-type.md) | A woken client passed over a key of the wrong type | fixed |
| [B1326](B1326-length-of-an-unpacked-array-with-nil.md) | An unpacked array with a nil had another length than in Valkey | fixed |
| [B1327](B1327-test-wrote-before-its-client-waited.md) | A test wrote before its client had begun to wait | fixed |
| [B1328](B1328-move-stalls-behind-a-transaction.md) | A move stalled behind a transaction that had ended | fixed |
| [B1400](B1400-a-plain-election-makes-a-deletion-need-a-waiver.md) | After a plain election, a deletion needs `--without` | fixed |
| [B1401](B1401-an-owner-does-not-ask-its-stand-in.md) | An owner serves a tenant before its stand-in says that it was suspended | fixed in part; the rest is a limit |
| [B1402](B1402-a-write-in-doubt-forked-a-tenant.md) | A write in doubt forked a tenant that had lost nothing | fixed |
| [B1403](B1403-a-deletion-took-a-reinstated-tombstone.md) | A deletion took a reinstated tombstone for its own | fixed |
| [B1420](B1420-a-stop-repeated-an-event-loops-write.md) | A stop made a busy ioredis repeat a write | fixed |
| [B1421](B1421-a-paused-run-made-an-abandoned-write.md) | A paused run made a write that its program had given up | fixed |
| [B1422](B1422-a-relay-noticed-no-freeze.md) | A host that only relayed noticed no freeze | fixed |
| [B1423](B1423-a-slow-move-gave-unknown.md) | A slow move gave relayed writers `UNKNOWN` | fixed |
| [B1440](B1440-a-moved-secret-was-readable.md) | A secret was readable once it had been moved | fixed |
| [B1441](B1441-a-listing-kept-an-entrys-old-type.md) | A listing kept an entry's old type | fixed |
| [B1442](B1442-own-files-of-another-group-were-frozen.md) | A run without root could not change its own files of another group | fixed in part; the rest is a limit |
| [B1443](B1443-a-large-store-waits-beside-dead-bytes.md) | Stores through a mapping wait for room that cleaning could make | fixed |
| [B1444](B1444-a-whole-job-exits-137.md) | A job exits 137 though its lent output is whole | fixed |
| [B1460](B1460-a-repeated-recovery-mixed-two-times.md) | A repeat of an interrupted recovery mixed two times | fixed |
| [B1461](B1461-a-paused-target-revived-expired-keys.md) | An export to a paused server revived expired keys | fixed |
| [B1462](B1462-can-stop-ignored-a-group-that-was-about-to-be-taken.md) | `can-stop` ignored a group that was about to be taken | fixed |
| [B1463](B1463-forget-failed-beside-a-busy-archiver.md) | `archive forget` failed in a full store beside a busy archiver | fixed |
| [B1464](B1464-a-young-fleet-ignored-the-dates-of-ids.md) | A recovery in a fleet's first moments ignored the dates of ids | fixed |
| [B1465](B1465-the-api-could-not-skip-the-archive.md) | The API could not delete a tenant that the archiver could not store | fixed |
| [B1466](B1466-false-clocks-could-backdate-a-point.md) | False clocks could have a later point chosen for a time | fixed |
| [B1467](B1467-the-archiver-needed-the-first-group.md) | The archiver needed the first group to hear every host | fixed |
| [B1468](B1468-two-archives-with-one-url-passed-for-one.md) | Two archives with one URL passed for one | fixed |
| [B1469](B1469-a-hyphen-was-taken-for-an-offset.md) | A time with a hyphen was taken for an offset | fixed |
| [B1470](B1470-an-import-from-a-new-replica-copied-nothing.md) | An import from a new replica copied nothing | fixed |
| [B1471](B1471-a-copy-did-not-ride-out-a-lost-host.md) | An import did not ride out a host that was cut off | fixed |
| [B1475](B1475-can-stop-misses-a-broken-link-during-an-upgrade.md) | `can-stop` misses a host's broken link during an upgrade | fixed |
| [B1476](B1476-a-recovery-keeps-choosing-a-full-host.md) | A recovery keeps choosing a full host | fixed |
| [B1480](B1480-hole-before-an-unsubscribe.md) | A planned change left a hole before an `UNSUBSCRIBE` was confirmed | fixed |
| [B1481](B1481-hole-in-a-subscription-after-a-move.md) | A subscription made just after a move had a hole | fixed |
| [B1482](B1482-script-in-use-is-forgotten.md) | A script in constant use was forgotten | fixed in part; the rest is a limit |
| [B1490](B1490-draining-a-set-passed-the-limit.md) | A script that drained a set passed its limit of work | fixed |
| [B1491](B1491-idle-connections-filled-the-share.md) | Idle read-only connections filled their tenant's share | fixed |
| [B1492](B1492-renewed-subscription-had-a-hole.md) | A subscription that was renewed at once had a hole | fixed |
| [B1500](B1500-a-killed-replica-answered-in-the-ledgers-tests.md) | A killed replica still answered, in the ledger's tests | fixed |
| [B1501](B1501-a-stop-gave-up-on-excusing.md) | A replica that stopped just after a peer's restart left a dead peer unexcused | fixed |
| [B1502](B1502-audit-called-a-kept-receipt-given-up.md) | `audit` called a kept receipt given up | fixed |
| [B1503](B1503-an-older-file-shut-out-a-healthy-machine.md) | A replacement from an older file shut out a healthy machine | fixed |
| [B1504](B1504-a-silent-ledger-gave-a-serial-out-twice.md) | A replacement beside a silent ledger shut nobody out | fixed |
| [B1505](B1505-a-recovered-fleet-obeys-a-replaced-machine.md) | A recovered fleet obeys a replica's replaced machine | fixed in part; the rest is open |
| [B1506](B1506-a-clone-forgot-its-key-when-its-source-was-reused.md) | A repeated clone was refused once its source's name was reused | fixed |
| [B1507](B1507-finish-named-the-wrong-machine.md) | `upgrade finish` named the wrong machine of a spread ledger | fixed |
| [B1508](B1508-host-revoke-took-an-administrators-label.md) | `host revoke` took an administrator's label | fixed |
| [B1509](B1509-status-never-named-a-retired-revoked-host.md) | `status` never named a revoked host that had left the fleet file | fixed |
| [B1510](B1510-a-clone-landed-on-a-drained-host.md) | A clone landed on a host that was drained meanwhile | fixed |
| [B1511](B1511-the-guide-never-upgraded-the-api.md) | The guide's steps left the API and the archivers behind | fixed |
| [B1512](B1512-overlapping-rotations-shared-a-secret.md) | Overlapping rotations gave two callers one secret | fixed |
| [B1513](B1513-empty-replicas-never-found-a-moved-peer.md) | Replicas with empty disks never found a peer that had moved | fixed |
| [B1514](B1514-a-returning-replica-was-excused-again-at-once.md) | A replica that returned for a moment was excused again at once | fixed |
| [B1515](B1515-an-interrupted-clones-files-outlast-deletion.md) | An interrupted clone's files outlast the deletion of both tenants | fixed |
| [B1600](B1600-a-mirrors-unread-log-stopped-a-tenant.md) | A mirror's unread log stopped a tenant that no rewind had touched | fixed |
| [B1601](B1601-a-settled-holder-vouched-for-unread-blocks.md) | A holder that had settled one rewind vouched for unread blocks after another | fixed |
| [B1602](B1602-a-restart-stopped-tenants-that-had-outlasted-a-rewind.md) | A restart stopped tenants that had been served through a rewind | fixed |
| [B1620](B1620-a-key-was-gone-before-the-time-told.md) | A key was gone before the time that a script was told | fixed |
| [B1640](B1640-a-paused-deletion-outlasted-its-hold.md) | A paused deletion outlasted its hold | fixed |
| [B1641](B1641-counts-were-left-with-retiring-hosts.md) | Counts were left with hosts that were being retired | fixed |
| [B1642](B1642-one-archive-hid-anothers-lag.md) | One archive hid another's lag | fixed |
| [B1643](B1643-an-idle-tenant-with-no-point-had-no-lag.md) | An idle tenant whose points were gone had no lag | fixed |
| [B1644](B1644-a-recovery-gave-the-names-earlier-tenant.md) | A recovery gave the name's earlier tenant | fixed |
| [B1645](B1645-no-deletion-waited-for-a-starting-archiver.md) | No deletion waited for an archiver that could not open its archive | fixed |
| [B1646](B1646-totals-fell-just-after-an-upgrade.md) | Totals fell just after an upgrade | fixed |
| [B1647](B1647-a-sign-up-succeeded-beside-a-full-ledger.md) | A sign-up succeeded beside a full ledger | fixed |
| [B1648](B1648-a-put-back-to-a-later-copy-is-missed.md) | A second put-back, to a later copy, is missed | fixed |
| [B1660](B1660-ctrl-z-hangs-top.md) | Ctrl-Z in `top` hung the terminal | fixed |
| [B1661](B1661-a-killed-jobs-connection-ends-in-order.md) | A killed job's connection ended in order | fixed |
| [B1662](B1662-a-fresh-start-loses-a-sigterm.md) | A fresh start lost a SIGTERM | fixed |
| [B1663](B1663-a-fresh-start-cannot-read-its-files.md) | A fresh start cannot read its secret or its CA | fixed |
| [B1664](B1664-a-runs-subscriber-misses-messages-after-an-upgrade.md) | A run's subscriber missed messages after an upgrade | fixed |
| [B1665](B1665-a-job-takes-a-cut-stream-for-whole.md) | A job takes a stream that was cut inside the sandbox for a whole one | fixed |
| [B1666](B1666-a-job-exits-0-though-its-bytes-were-dropped.md) | A job exits 0 though its bytes were dropped | fixed |
| [B1667](B1667-ctrl-c-does-not-stop-a-script.md) | Ctrl-C does not stop the script that started a run | fixed |
| [B1680](B1680-a-flipped-bit-missed-the-values.md) | A test's flipped bit missed the values (a fault of the test) | fixed |
| [B1700](B1700-a-bad-block-keeps-an-old-copy.md) | A bad block keeps a copy that nobody needs | fixed in part; the rest is a limit |
| [B1701](B1701-a-lifetime-began-late-on-a-busy-machine.md) | A lifetime began 113 ms late on a busy machine | open |
| [B1702](B1702-the-django-pages-worker-missed-its-stop.md) | The Django page's worker missed its stop | fixed |
| [B1800](B1800-a-last-bill-vanished.md) | A last bill vanished when its name was used again | fixed |
| [B1800](B1800-a-name-meant-an-earlier-customer.md) | A name that was used again meant an earlier customer | fixed |
| [B1801](B1801-a-script-that-wrote-was-told-no-effect.md) | A script that wrote was told "no effect" | fixed |
| [B1802](B1802-an-old-idempotency-key-gave-the-secret.md) | An old idempotency key still gave its tenant's secret | fixed |
| [B1803](B1803-a-held-put-undid-a-newer-one.md) | A held `PUT` undid a newer one | fixed |
| [B1804](B1804-an-asyncio-pipeline-ran-eleven-times.md) | A pipeline of `redis.asyncio` ran eleven times | fixed |
| [B1805](B1805-an-import-took-a-replicas-expiry-for-writes.md) | An import took a replica's expiry for writes | fixed |
| [B1806](B1806-dead-data-gave-oom.md) | Dead data gave `OOM` | fixed |
| [B1807](B1807-dbsize-swept-and-blamed-the-disk.md) | `DBSIZE` swept, and then blamed the disk | fixed in part; the rest is open |
| [B1808](B1808-an-empty-bound-deleted-members.md) | An empty bound deleted members, and groups broke no `WATCH` | fixed |
| [B1809](B1809-mariadb-cannot-start-at-its-quota.md) | MariaDB died at its quota, and could not start again to delete anything | fixed |
| [B1810](B1810-an-emptied-folder-stays-slow.md) | An emptied folder stayed slow to list | fixed |
| [B1811](B1811-a-drain-named-no-cause-and-a-size-was-double.md) | A drain waited for room in silence, and a bill's size was double | fixed |
| [B1830](B1830-an-old-copy-passed-for-current-at-another-url.md) | An old copy of an archive passed for current at another URL | fixed |
| [B1850](B1850-a-frame-behind-the-newest-went-unmissed.md) | The loss of a witnessed frame behind the newest passed for a power cut | fixed |
| [B1851](B1851-a-slow-disk-queued-the-notes.md) | On a slow disk, a witness's notes queued | fixed |
| [B1890](B1890-a-host-could-get-its-own-certificate.md) | With no CAA record, a host could get its own public certificate | fixed |
| [B1900](B1900-rclone-repeats-under-a-new-id.md) | rclone repeats an upload under a new id | a limit |
| [B1901](B1901-deletions-passed-the-limit-of-calls.md) | Deletions could add entries for calls without limit | fixed |
| [B1902](B1902-a-long-fallocate-could-not-be-killed.md) | A process in a long `fallocate` could not be killed | fixed |
| [B1903](B1903-a-crash-left-half-an-fallocate.md) | A crash left the size of half an `fallocate` | fixed |
| [B1904](B1904-a-referral-passed-for-no-caa-records.md) | A referral passed for an absence of CAA records | fixed |
| [B1905](B1905-volumes-that-rewrote-together-were-lost.md) | Volumes that rewrote together at the quota were lost | fixed |
| [B1910](B1910-a-rotation-uncovers-the-secret.md) | A rotation uncovered a secret that was mounted as a single file | fixed |
| [B1911](B1911-the-secret-is-the-programs-input.md) | The secret was the program's input | fixed |
| [B1912](B1912-a-jobs-daemon-vouches-for-cut-output.md) | A job that left a daemon got 0 for cut output | fixed in part; the rest is open |
| [B1913](B1913-ctrl-c-crashes-a-containers-first-process.md) | Ctrl-C crashed `keelbox` as a container's first process | fixed |
| [B1914](B1914-a-probe-of-a-port-fails-a-job.md) | A probe of a port failed a job | fixed |
| [B1920](B1920-a-second-append-removed-a-witnesss-old-files.md) | A second append removed a witness's old files after the first had failed | fixed |
| [B1921](B1921-an-append-counted-without-its-note.md) | A witness's append counted without its note | fixed |
| [B1922](B1922-the-guide-called-a-run-safe-from-resends.md) | The guide called a run's program safe from resent writes | a limit |
| [B1923](B1923-a-drain-took-its-own-booking-for-no-room.md) | A slow drain took its own booking for a lack of room | fixed |
| [B1924](B1924-a-frame-outlasted-the-rows-that-it-relied-on.md) | A witness's frame could outlast the rows that it relied on | fixed |
| [B1925](B1925-a-row-left-its-lap-with-a-torn-append.md) | A row left its lap with an append that was torn | fixed |
| [B1930](B1930-bulk-loads-were-refused.md) | Bulk loads by redis-py were refused halfway | fixed in part; the rest is a limit |
| [B1931](B1931-small-writes-waited-for-long-sweeps.md) | Small writes waited for long steps of the sweep | fixed |
| [B1940](B1940-a-replacement-copies-trails-for-ever.md) | A replacement with little room copies trails for ever | fixed |
| [B1941](B1941-an-old-authority-issues-for-a-lost-ledger.md) | A backup of `authority.toml` from before a recovery issues files for the lost ledger | fixed |
| [B1950](B1950-unreported-commits-made-an-old-copy-current.md) | Commits that the ledger never heard of made an old copy current | fixed |
| [B1951](B1951-hosts-relied-on-a-point-that-the-ledger-lacked.md) | The hosts relied on a point that the ledger had not heard of | fixed |
| [B1952](B1952-a-forced-ledger-forgot-the-archive.md) | After a ledger was forced, a deletion left its last writes out | fixed; see B3422 |
| [B1953](B1953-an-unheard-hosts-tenant-was-marked-deleted.md) | A tenant whose host was not heard was marked deleted | fixed |
| [B1960](B1960-unread-heads-passed-for-none.md) | A host that could not read its heads passed for one that had seen nothing | fixed |
| [B1961](B1961-a-loss-shown-without-a-landmark.md) | A host refused a tenant for a rewind, and the group was not forced | fixed |
| [B1962](B1962-a-host-with-unread-heads-withholds-the-rest.md) | A host with an unread file withholds the heads that it does have | fixed |
| [B1963](B1963-an-unreadable-fresh-file-stops-sign-ups.md) | An unreadable `heads.new` stops a host's sign-ups | fixed |
| [B1970](B1970-a-replacement-copies-one-part-at-a-time.md) | A replacement copies one part of a trail at a time | fixed |
| [B1971](B1971-two-replacements-trust-each-others-trails.md) | Two replacements in a group of five take each other for a whole trail | fixed |
| [B1980](B1980-a-host-that-missed-the-leader-was-handed-tenants.md) | A host that missed the leader was handed tenants | fixed |
| [B2000](B2000-a-restarted-host-lost-its-tenants-before-its-mirrors-redialled.md) | A restarted host lost its tenants before its mirrors had dialled it again | fixed |
| [B2001](B2001-a-repeat-that-was-due-at-once-spun.md) | A repeat that was due at once kept its committer spinning | fixed |
| [B2002](B2002-a-waker-read-the-real-clock-in-the-simulator.md) | A waker read the real clock in the simulator | fixed |
| [B2020](B2020-a-clean-path-passes-for-a-lossy-one.md) | A clean path passes for a lossy one, and writes wait longer | fixed |
| [B2030](B2030-lanes-were-taken-in-turn.md) | A witness took its lanes in turn, and so wrote more | fixed |
| [B2070](B2070-a-restart-read-the-whole-last-generation.md) | A restart read every commit of the last generation | fixed |
| [B2080](B2080-an-enclave-could-be-dumped.md) | A crash could write an enclave's keys to its host's disk | fixed |
| [B2090](B2090-a-pipelined-set-read-the-leaf-of-its-key.md) | A pipelined `SET` read the leaf of its key | fixed |
| [B2100](B2100-a-chore-had-no-ballast-for-its-new-file.md) | At a btrfs quota, deletes waited for minutes beside a whole ballast | fixed |
| [B2101](B2101-a-busy-tenants-read-held-up-the-hosts.md) | A busy tenant's waiting read held up every other tenant's | fixed |
| [B2110](B2110-an-embedded-enclave-got-huge-pages-without-bound.md) | An embedded enclave was allowed huge pages without bound | fixed |
| [B2120](B2120-a-crowd-that-hung-up-held-the-line-still.md) | A crowd that kept hanging up shut out a patient client at its address | fixed |
| [B2130](B2130-the-simulator-timed-a-path-as-too-short.md) | The simulator timed a path as too short, so nothing rode | fixed |
| [B2131](B2131-four-committers-had-more-links-than-a-witness-takes.md) | Four committers could have more links than a witness takes | fixed |
| [B2140](B2140-read-behind-a-write-in-doubt-fails.md) | A read behind the last write of a pipeline failed at a failover | fixed |
| [B2150](B2150-tenants-that-cleaned-at-once-passed-the-memory-cap.md) | Tenants that cleaned at once passed the memory cap | fixed |
| [B2200](B2200-a-flooded-link-stayed-narrow.md) | Writes waited long after a narrow path had widened again | fixed |
| [B2220](B2220-one-slow-replica-stops-riding.md) | One slow replica stops its whole group's riding | fixed |
| [B2221](B2221-a-starting-host-is-taken-for-cut-off.md) | A starting host is taken for cut off from the ledger | fixed |
| [B2222](B2222-a-restart-warns-of-lost-writes.md) | After a restart of everything, hosts warn of writes that the ledger may have lost | fixed |
| [B2280](B2280-false-warnings-of-lost-writes.md) | A host that returned warned of lost writes | fixed |
| [B2340](B2340-the-machine-above-the-root.md) | The machine's root lay above the sandbox's | fixed |
| [B2360](B2360-deletes-wait-for-a-round-of-cleaning.md) | On a full disk, deletes wait for a whole round of cleaning | fixed |
| [B2361](B2361-an-unheard-host-was-not-asked.md) | `archive run --once` did not ask a host that the ledger had yet to hear | fixed |
| [B2400](B2400-a-trial-that-spoke.md) | The trial of a command spoke through a Unix socket | fixed |
| [B2401](B2401-a-live-tenant-called-deleted.md) | A repeat was told that its live tenant had been deleted | fixed |
| [B2420](B2420-unread-input-hides-a-close.md) | Through `keelbox connect`, a closed connection's write landed over a later one | fixed |
| [B2421](B2421-write-leaves-without-an-envelope.md) | A write behind unread replies left without an envelope | fixed |
| [B2440](B2440-parallel-bulk-loads-are-refused.md) | Parallel bulk loads on an idle host were refused as a flood | fixed |
| [B2441](B2441-a-limit-stops-import-and-export.md) | `records import` and `export` never finished for a tenant with a limit on requests | fixed |
| [B2442](B2442-a-failover-under-a-limit-gives-unknown.md) | A failover gives `UNKNOWN` to a relayed tenant that is over its limits | fixed |
| [B2443](B2443-a-limit-on-traffic-outlasts-time-outs.md) | A limit on traffic can outlast the time-outs of an upload, and of a run's records | fixed |
| [B2444](B2444-redis-py-resends-in-a-flood.md) | In a flood, redis-py can hear nothing for 5 s, and writes twice | fixed |
| [B2460](B2460-a-probe-hid-a-backed-up-link.md) | A probe hid that a link was backed up | fixed |
| [B2480](B2480-a-stop-rejected-the-requests-of-callers-who-pause.md) | A stop rejected the requests of callers who share a connection and pause | fixed |
| [B2481](B2481-a-tenant-was-given-away-for-old-faults.md) | A tenant that came back to a host was given away for faults from before it left | fixed |
| [B2500](B2500-a-flood-in-the-line-was-never-refused.md) | A flood of writes that read first was never refused | fixed |
| [B2501](B2501-a-tenants-readers-starved-its-writes.md) | A tenant's busy readers starved its own writes | fixed |
| [B2502](B2502-the-line-ran-writes-after-their-deadline.md) | A host that woke ran the writes in its line after their deadline | fixed |
| [B2680](B2680-a-kept-write-was-called-void.md) | A write that a reinstatement had kept was told that it had no effect | fixed |
| [B2700](B2700-an-old-landmark-refuses-tenants.md) | After two losses of the ledger, one rewound host has tenants refused | fixed |
| [B2740](B2740-a-removal-overtakes-a-download.md) | A removal overtakes a download that outlasts its generation | fixed |
| [B2760](B2760-a-short-list-gets-no-preview.md) | A reply of many short items gets no preview | fixed |
| [B2780](B2780-a-rekey-hid-who-knew-a-secret.md) | After a rekey, a revocation did not list the tenants whose secrets the host knew | fixed |
| [B2800](B2800-a-run-hid-refused-writes.md) | A run ended well although writes that it never heard of had been refused | fixed |
| [B2801](B2801-nodes-fetch-fails-on-a-slowed-upload.md) | Node's `fetch` fails on a slowed upload that is stored | fixed |
| [B2802](B2802-a-hung-fuse-disk-froze-its-host.md) | A hung FUSE disk froze its whole host | fixed |
| [B2820](B2820-a-flooded-owner-drops-a-relayed-pipeline.md) | A flooded owner sends a relayed pipeline away, and its writes get `UNKNOWN` | fixed |
| [B2821](B2821-a-very-narrow-path-gets-tenants-fenced.md) | A path that is too narrow for bare anchors can get tenants fenced | fixed in part; the rest is open |
| [B3001](B3001-forked-jobs-lose-s3-writes.md) | Forked pyarrow jobs got success for S3 writes that never happened | fixed |
| [B3002](B3002-a-browsers-held-delete.md) | A browser's held `DELETE` removed a newer object | fixed |
| [B3003](B3003-a-held-copy-outlived-its-entry.md) | A held copy outlived its call's entry, and undid a newer write | fixed |
| [B3004](B3004-a-queued-write-landed-over-a-newer-one.md) | A write that had waited for its turn landed over a newer one | fixed |
| [B3005](B3005-a-pause-silenced-a-tenant.md) | A pause of 0.25 s silenced one tenant for 20 s | fixed |
| [B3006](B3006-parallel-bulk-loads-ran-again.md) | Forty bulk loads of redis-py each ran several times | fixed |
| [B3007](B3007-repeated-deletion-deleted-the-next-customer.md) | A repeated deletion deleted the name's next customer | fixed |
| [B3008](B3008-clone-copied-the-next-customer.md) | A clone copied the next customer of its source's name | fixed |
| [B3009](B3009-recovery-gave-a-deleted-customers-data-away.md) | A fleet's recovery gave a deleted customer's data to the name's successor | fixed; see B3222 |
| [B3010](B3010-forget-erased-an-earlier-customer.md) | `archive forget` erased an earlier customer while the ledger was silent | fixed |
| [B3011](B3011-new-ledger-made-new-keys.md) | `init --new-ledger` made new keys if `authority.toml` was missing | fixed |
| [B3012](B3012-refused-put-passed-for-stored.md) | The archiver took a refused `PUT` for stored | fixed |
| [B3013](B3013-archive-was-current-without-a-living-tenant.md) | An archive was current with nothing of a living tenant | fixed |
| [B3014](B3014-verify-passed-an-old-copy.md) | `archive verify` passed an old copy while the ledger was silent | fixed |
| [B3015](B3015-retired-archive-still-counted.md) | `status` said "has every write" by a retired archive's word | fixed |
| [B3016](B3016-dead-archiver-stayed-current.md) | A dead archiver stayed current after its interval was shortened | fixed |
| [B3017](B3017-repeated-recovery-dropped-a-suspension.md) | A repeated recovery dropped suspensions | fixed |
| [B3018](B3018-second-recovery-erased-secrets.md) | A second recovery emptied the first one's file of secrets | fixed |
| [B3019](B3019-wildcard-passed-on-an-unread-caa-record.md) | A wildcard certificate passed on a CAA record that no authority reads | fixed |
| [B3020](B3020-timeout-made-a-job-store-half.md) | `timeout` made a job replace a good file with half its input | fixed |
| [B3021](B3021-an-inputs-end-overtook-ctrl-c.md) | The end of a cut input overtook Ctrl-C | fixed |
| [B3022](B3022-last-short-writes-vanished.md) | The last short writes to `--records` vanished, with status 0 | fixed |
| [B3023](B3023-an-unread-refusal-gave-0.md) | A refused write whose reply was unread gave status 0 | fixed |
| [B3024](B3024-a-job-passed-though-its-peer-died.md) | A job exited 0 though its peer died without its bytes | fixed |
| [B3025](B3025-an-unread-greeting-cost-a-jobs-bytes.md) | A job exited 0 though an unread greeting had cost its bytes | fixed |
| [B3026](B3026-a-stopped-job-worked-on.md) | A stopped job gave 75, and its work went on | fixed |
| [B3027](B3027-fallocate-missed-forgotten-holes.md) | `fallocate` succeeded without its room in a file with over 16 holes | fixed |
| [B3028](B3028-a-time-went-back-after-a-kill.md) | A file's time went back after a killed `fallocate` | fixed |
| [B3029](B3029-an-old-owner-outran-the-forcing.md) | An old owner was answered before the forcing | fixed |
| [B3030](B3030-a-host-told-only-the-groups-that-it-attended.md) | A host told only the groups that it attended | fixed |
| [B3031](B3031-an-empty-host-ended-the-roll-call.md) | An empty host ended the roll call | fixed |
| [B3032](B3032-a-command-took-an-old-fence-for-its-own.md) | A command took an old fence for its own | fixed |
| [B3033](B3033-a-peers-landmark-hid-a-forcing.md) | A peer's landmark hid a forcing | fixed |
| [B3034](B3034-revoking-a-dead-holder-freed-no-tenant.md) | Revoking a dead holder freed no tenant | fixed |
| [B3035](B3035-an-idle-host-forgot-how-far-the-ledger-had-got.md) | An idle host forgot how far the ledger had got | fixed |
| [B3036](B3036-a-mended-host-forgot-that-the-ledger-went-back.md) | A host whose disk was mended forgot that the ledger had gone back | fixed |
| [B3037](B3037-a-clones-only-copy-was-removed-beside-unread-heads.md) | A clone's only copy was removed beside unread heads | fixed |
| [B3038](B3038-an-unwritten-void-counted-as-synced.md) | A void that was never written counted as synced | fixed |
| [B3039](B3039-a-lost-fleets-heads-counted-in-its-successor.md) | A lost fleet's heads counted in its successor | fixed, but for a hostile host of a fleet that was rebuilt under 0.9.0 |
| [B3040](B3040-a-lost-tombstone-was-not-put-back.md) | A lost tombstone was not put back | fixed |
| [B3041](B3041-one-holder-revived-a-failed-write.md) | One holder revived a failed write, though both others answered | fixed |
| [B3042](B3042-waived-hosts-record-of-a-failed-write-was-ignored.md) | Waiving the two hosts that had recorded a failure revived the write | fixed |
| [B3043](B3043-reinstate-saw-a-fork-in-commits-that-it-had-kept.md) | `reinstate` saw a fork in commits that it had kept | fixed in part; the rest is open |
| [B3044](B3044-bills-vanished-with-the-ledger.md) | Bills vanished with the ledger | fixed |
| [B3045](B3045-a-repair-takes-no-account-of-clients.md) | A repair takes no account of clients | fixed, for hosts with room for the load |
| [B3046](B3046-tenants-never-booted-after-an-outage.md) | After an outage on a lossy path, thousands of tenants never booted | fixed |
| [B3047](B3047-a-storm-of-logins-fed-itself.md) | A storm of logins fed itself | fixed in part; the rest is open |
| [B3048](B3048-a-flood-gave-unknown.md) | A flood gave `UNKNOWN` on a healthy fleet | fixed in part; the rest is open |
| [B3049](B3049-a-restart-read-every-commit.md) | A restart read every commit of each tenant's last generation | fixed |
| [B3050](B3050-stalled-subscribers-stopped-messages.md) | Stalled subscribers stopped a tenant's messages for a minute | fixed |
| [B3051](B3051-a-hung-disk-keeps-its-tenants.md) | A hung disk under large values kept its tenants for good | fixed |
| [B3052](B3052-a-congested-network-fed-its-own-storm.md) | A congested network fed its own storm | fixed in part; see B3331 |
| [B3053](B3053-a-starved-host-keeps-its-tenants.md) | A starved host kept its tenants, and then its clients | fixed in part; the rest is open |
| [B3054](B3054-equally-slow-disks-pass-for-failing.md) | A bulk load made equally slow disks pass for failing | fixed in part; the rest is open |
| [B3055](B3055-takeovers-in-a-fleets-restart.md) | A restart of every host made thousands of takeovers | not a fault |
| [B3056](B3056-a-mirror-with-a-slow-disk-passed-its-memory-cap.md) | A mirror with a slow disk passed its memory cap | fixed |
| [B3057](B3057-two-writers-stopped-every-overwrite.md) | Two volumes that reached the quota together stopped every overwrite | fixed |
| [B3058](B3058-postgresql-could-not-restart-at-the-quota.md) | PostgreSQL could not start again at the quota | fixed |
| [B3059](B3059-a-delete-waits-on-a-full-disk.md) | On a full disk, a `DELETE` waited for minutes | fixed |
| [B3060](B3060-deletes-fail-on-a-full-disk-of-many-copies.md) | Deletes failed for good on a full disk with thousands of copies | open |
| [B3061](B3061-overwrites-side-by-side-got-enospc.md) | Overwrites side by side got `ENOSPC` at the quota | fixed |
| [B3062](B3062-an-upload-was-refused-for-dead-keys.md) | An upload was refused for the quota of dead keys | fixed |
| [B3063](B3063-a-full-cache-never-got-oom.md) | A full cache got `TRYAGAIN` for ever, in place of `OOM` | fixed |
| [B3064](B3064-a-deletion-cuts-a-download.md) | A deletion in a new generation cut a download | fixed |
| [B3065](B3065-a-job-with-no-input-died-with-exec.md) | A job with no input died with `keelbox exec` | fixed |
| [B3066](B3066-restart-killed-a-job-that-had-outlived-exec.md) | `restart` killed a job that had outlived its `exec` | fixed |
| [B3067](B3067-flushed-scripts-kept-their-room.md) | Flushed scripts kept a connection's room | fixed |
| [B3068](B3068-status-called-a-distant-ledger-down.md) | `status` called a distant ledger down | fixed |
| [B3069](B3069-restore-took-a-drained-host.md) | `restore --on` took a drained host | fixed |
| [B3100](B3100-a-paused-reload-left-two-hosts.md) | A paused reload left two processes on one host's ports | fixed |
| [B3111](B3111-a-quotas-pauses-passed-for-a-slow-disk.md) | The pauses of a processor quota passed for a slow disk | fixed |
| [B3120](B3120-connect-closed-amid-a-slow-reply.md) | `keelbox connect` closed amid a slow reply, and a write ran twice | fixed |
| [B3121](B3121-a-unix-call-that-reached-nobody-gave-0.md) | A call through a Unix socket that reached nobody gave status 0 | fixed |
| [B3122](B3122-connect-is-shut-out-by-its-own-connections.md) | At its limit on connections, one hung relay shuts `keelbox connect` out | fixed |
| [B3123](B3123-connect-said-suspended-after-resume.md) | `keelbox connect` said `SUSPENDED` after `tenant resume` | fixed |
| [B3124](B3124-parallel-pipelines-silenced-connect.md) | Parallel pipelines silenced `keelbox connect`, and redis-py wrote twice | fixed |
| [B3125](B3125-a-bulk-load-got-unknown-at-a-failover.md) | A long pipeline of small writes got thousands of `UNKNOWN` at a failover | fixed |
| [B3140](B3140-reload-called-a-good-backup-damaged.md) | A reload made a recovery call its good source damaged | fixed |
| [B3141](B3141-revoke-left-secrets-out.md) | `host revoke` left out tenants whose secrets the host had seen | fixed; see B3423 |
| [B3142](B3142-a-long-restore-outlasted-its-loan.md) | A long restore outlasted the loan of its key | fixed |
| [B3143](B3143-can-stop-zone-left-out-replicas.md) | `can-stop --zone` said yes without judging the zone's replicas | fixed |
| [B3144](B3144-revoke-did-not-rekey-an-older-tenant.md) | `host revoke` did not rekey a tenant from before the keys for holders | fixed |
| [B3145](B3145-megabits-were-read-as-megabytes.md) | `--traffic 100Mb/s` set 100 megabytes a second | fixed |
| [B3200](B3200-a-queued-pop-took-an-element-for-nobody.md) | A blocking pop that had waited for its turn took an element for a client that had left | fixed |
| [B3220](B3220-whole-rounds-claimed-too-much.md) | `whole_seconds` claimed too much after a large copy | fixed |
| [B3221](B3221-clone-failed-when-its-host-was-drained.md) | A clone or a recovery failed if the host that it had chosen was drained | fixed |
| [B3222](B3222-skipped-archive-keeps-a-deleted-tenant-alive.md) | An archive that a deletion has skipped takes its tenant for living | fixed in part; the rest is a limit |
| [B3240](B3240-a-serving-job-passed-undelivered.md) | A job that served a published port exited 0 undelivered | fixed |
| [B3241](B3241-restart-passed-an-ipv6-listener.md) | `restart` passed a listener that took only IPv6 | fixed |
| [B3242](B3242-dead-keys-refused-a-volumes-write.md) | Dead keys refused a write to a volume | fixed |
| [B3260](B3260-a-killed-sandboxs-half-answer-ended-in-order.md) | A killed sandbox's half answer could end in order | fixed |
| [B3280](B3280-a-held-attempt-passed-for-a-new-call.md) | A held attempt of the JavaScript SDK passed for a new call, and undid a newer write | fixed |
| [B3281](B3281-a-reload-damaged-heads.md) | A reload left `heads` damaged on a sound disk | fixed |
| [B3290](B3290-the-wait-misses-a-host-that-joined-since.md) | The wait for hosts misses one that joined after the copy | fixed, but for a copy from before the ledger's first start |
| [B3291](B3291-a-reused-name-hides-a-lost-tombstone.md) | After a rewind, a repeated deletion deletes a name's next customer | fixed; see B3421 |
| [B3292](B3292-a-host-that-misses-the-leader-is-not-heard.md) | A host that reaches two replicas, but not the leader, is not heard | fixed |
| [B3293](B3293-timers-round-leaves-a-deletion-unnoted.md) | A deletion that a timer's round lets through is not noted | fixed |
| [B3294](B3294-guard-trusts-a-stale-date-in-an-id.md) | After an outage of a day, a deletion by name is not guarded | fixed |
| [B3300](B3300-a-slow-consumer-stored-half.md) | After a hang-up, a slow consumer stored half its input | fixed |
| [B3301](B3301-a-whole-input-was-taken-for-cut.md) | An input that had ended before the signal was taken for cut | fixed |
| [B3302](B3302-idle-volumes-refuse-a-write-that-fits.md) | Beside idle volumes, one large write is refused though it fits | fixed |
| [B3303](B3303-lock-files-bought-room.md) | Lock files bought room past the quota | fixed |
| [B3304](B3304-a-half-close-hides-a-refusal.md) | A half-close hides a refused write to `--records` | fixed |
| [B3320](B3320-late-processors-stopped-riding.md) | Late processors stop riding, and open links, on a path that loses nothing | fixed, but for machines that lose a third of their time |
| [B3330](B3330-a-slower-path-got-more-batches.md) | Bare commits and slow holders multiplied the batches | fixed |
| [B3331](B3331-a-crowded-path-ended-generations.md) | A crowded path between hosts ended generations | fixed in part; see B3541 |
| [B3370](B3370-two-large-writes-got-the-same-room.md) | Two large writes got the same room, and lost their volumes | fixed |
| [B3371](B3371-a-large-write-was-charged-twice.md) | Near the quota or a full disk, a large write was charged twice, and never judged | fixed |
| [B3400](B3400-a-long-write-on-a-slow-path-ran-again.md) | One long write on a slow path to the owner ran several times | fixed |
| [B3401](B3401-closers-starved-a-long-request.md) | Clients that wrote and closed starved a long request at `keelbox connect` | fixed |
| [B3402](B3402-a-held-attempt-of-the-crt-client-ran.md) | A held attempt of the aws CLI's CRT client undid a newer write | fixed |
| [B3410](B3410-a-long-upload-outruns-both-mirrors.md) | A long upload outruns both mirrors, fails, and fences its tenant | fixed |
| [B3411](B3411-long-writes-through-connect-get-unknown.md) | Long writes through `keelbox connect` get `UNKNOWN` on a healthy fleet | fixed |
| [B3420](B3420-recovery-at-a-time-gave-a-deleted-customers-data-away.md) | `archive recover --at` gave a deleted customer's data to the name's next one | fixed |
| [B3421](B3421-repeated-deletion-after-a-fleets-recovery.md) | After a fleet's recovery, a repeated deletion deleted the name's next customer | fixed |
| [B3422](B3422-a-mirror-that-took-over-knew-of-no-archive.md) | After a ledger's loss, a mirror that took over knew of no archive | fixed in part; the rest is a limit |
| [B3423](B3423-a-restores-loan-to-a-spare-was-not-recorded.md) | A restore's loan to a spare host was not recorded | fixed |
| [B3430](B3430-a-lone-runs-large-write-claims-no-room.md) | A lone run's large write claims no room, so a later run is given it too | fixed |
| [B3510](B3510-a-slow-disk-passes-for-one-that-has-lost-bytes.md) | A slow disk passes for one that has lost bytes | fixed |
| [B3511](B3511-a-holder-is-dropped-for-a-dead-mirror.md) | A holder is dropped in favour of a dead mirror | fixed |
| [B3530](B3530-a-relayed-pop-ran-for-a-client-that-had-left.md) | A relayed blocking pop could run for a client that had left | fixed |
| [B3540](B3540-heads-filled-a-slow-link.md) | A slow link between holders was filled with the same heads, again and again | fixed |
| [B3541](B3541-a-narrow-path-leaves-pipelined-writes-in-doubt.md) | A narrow path between holders leaves an eager client's writes in doubt | open |
| [B3550](B3550-a-narrow-path-is-flooded-again.md) | A narrow path to the ledger is sometimes flooded a second time | open |
| [B3600](B3600-a-clock-step-let-a-held-attempt-run.md) | Boto3's held attempt undid a newer write after its clock had stepped back | fixed |
| [B3610](B3610-a-files-old-times-were-stored-over-new-ones.md) | A file's old times were stored over its new ones | fixed |
| [B3611](B3611-connect-stayed-with-a-replaced-owner.md) | A client of `keelbox connect` stayed with a replaced owner | fixed |
| [B3612](B3612-a-cut-off-owner-kept-its-subscribers.md) | An owner that was cut off from the fleet kept its subscribers | fixed |
| [B3620](B3620-a-strangers-clone-passed-for-a-recovery.md) | A stranger's clone passed for a recovery, and got a deleted customer's data | fixed |
| [B3621](B3621-a-tenant-was-denied-as-it-was-reinstated.md) | A tenant was denied while it was being reinstated | fixed |
| [B3622](B3622-a-reinstated-tenant-was-noted-as-deleted.md) | An archiver noted a tenant as deleted while it was being reinstated | fixed |
| [B3623](B3623-a-recovery-at-a-time-dropped-a-suspension.md) | A recovery at a time dropped a suspension | fixed |
| [B3631](B3631-a-file-deleted-at-the-end-kept-its-room.md) | A file that was deleted as its program ended kept its room | fixed |
| [B3640](B3640-a-host-on-a-broken-path-kept-its-tenants.md) | A host whose path to the ledger was nearly dead kept its tenants | fixed |
