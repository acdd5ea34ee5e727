# Boots in turn

## The problem

A host's boots could starve one another for good ([B3046](bugs/B3046-tenants-never-booted-after-an-outage.md)).
