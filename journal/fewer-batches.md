# Fewer batches for the holders

## The problem

On 36 hosts on real machines, a host sent its mirrors 600 messages and synced its log 210 times a second, at the peak and at half of it. That is 0.33 segments of a request's 4.0, with bare acknowledgements.
When riding faltered, or the path slowed, the count rose. [B3330](bugs/B3330-a-slower-path-got-more-batches.md) has the cause.
