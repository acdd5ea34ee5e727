# What the fixes of volumes in 0.5.0 cost

Not measured yet.
