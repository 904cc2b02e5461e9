# Folders that show the design

`worker/` and `torch/` each had over forty files side by side, and inside `group/` twelve folders and files imported each other in one circle.
A newcomer could not tell what built on what. The files were moved by a script, in one commit with no change of logic (d3b560a).

The first mapping went by subject alone, and left the circle in `group/` as it was. The import graph showed why: a few small files, such as the
failure detector, the trees and the measures of links, lay in high folders and were used from low ones. Moving those down gave `group/`, `worker/` and `torch/` an
order each, which `lint-imports` now checks. Two pairs inside `torch/` still share a layer.

| choice | reason |
| --- | --- |
| `transfer/fetch/` did not become `transfer/pull/` | `swarmfill.transfer.pull` is a documented function, and a package of that name would hide it. |
| `updates/` is a layer of its own | The sampler reads an `Update`, and the worker uses the sampler, so neither could hold it. |
| Most files kept their names | Class names are tags on the wire and in checkpoints. Renaming was left to whoever rewrites a part. |
