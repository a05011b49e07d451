# A list of interfaces was refused for an edge that has only one of them

- **Found by** the tester of the changes to queries and reports, who followed the page's links in Chromium on real processes.
- **How it showed.** Under the filter `eth0,bond0`, the page ranked the edges, and a row's link gave "This selection has no answer". `top --interface eth0,bond0 --edge fra-0`, or with `--region fra`, got status 400. 069217c1 answered these.
- **Cause.** The [resolver of names](../name-resolution.md) required each listed interface on the request's edge or region. Such a list exists because edges name their links differently.
- **Fix.** Each of several names must exist in the layer. A sole name must still exist in the scope.
- **Test.** `TestListOfInterfacesStaysValidInANarrowerScope` in test/reads.
- **Cost.** A listed name that only other edges have adds 0, which is its true count.
