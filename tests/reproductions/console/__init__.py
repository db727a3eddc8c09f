"""The console shows the current state of the cluster, or says that it cannot."""
