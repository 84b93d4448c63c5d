"""Starting and supervising the processes of one host, or of a whole cluster on one machine."""
