"""Going on with a reply that an engine aborted."""
