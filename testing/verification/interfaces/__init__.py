"""The check of all client interfaces on a local cluster; README.md describes it."""
