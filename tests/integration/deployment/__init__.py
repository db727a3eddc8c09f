"""Starting, configuring and stopping nodes."""
