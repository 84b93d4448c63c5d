"""What any process asks of its own machine: files, memory, threads and sockets. It knows no cluster."""
