# A crowded path between holders

## The problem

With every node alive, a saturated network ended generations. [B3331](bugs/B3331-a-crowded-path-ended-generations.md) has the causes.
