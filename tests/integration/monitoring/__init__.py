"""The console, metrics and progress views."""
