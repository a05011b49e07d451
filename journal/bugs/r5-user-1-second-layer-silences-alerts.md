# user-1: scraping a second layer silences the coverage alerts

- **Found by:** the tester who followed the manual as a new user.
- **How it showed:** with a job for each layer, no shipped alert fired for a layer without any covered edge.
- **Cause:** the rules took the best value of all coordinators, across jobs.
- **Fix:** they take it within each job. The dashboard shows the worst job.
- **Test:** "a complete layer does not hide a partial one" in `rules_test.yaml`, which the tests of `deploy` run.
