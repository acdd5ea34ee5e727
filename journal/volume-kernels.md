# Volumes on other kernels

`scripts/test-kernel` runs Debian's kernels under qemu, with no acceleration.
