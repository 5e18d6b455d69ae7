# Four documented metrics were absent

Found by an independent tester (a model). Three counters were registered at their first event, which hides that event from
Prometheus, and `poller_spinning_suspended` only in the `dedicated` profile. All are now registered at the start.

**Cost.** Up to four more values in a node's status report.

**Test.** `DeploymentFilesTest.monitorExportsEveryMetricThatAnAlertNames`.
