# The default process groups

[Native groups](native-process-groups.md) make a collective cheaper and a fault dearer than proxies do.
