# What the fixes of 0.5.0 cost

Each [bug's page](bugs/README.md) has its own cost, and [the volumes' fixes](volume-fixes-cost.md) have a page of figures.
