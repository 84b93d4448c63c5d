# From the repository's root: docker build -f deploy/kubernetes/Dockerfile -t rollbook .
FROM python:3.13-slim-bookworm
RUN apt-get update && apt-get install -y --no-install-recommends etcd-server && rm -rf /var/lib/apt/lists/*
COPY pyproject.toml README.md LICENSE /source/
COPY native /source/native
COPY src /source/src
COPY examples/proxies /source/examples/proxies
RUN pip install --no-cache-dir '/source[tokens]'
USER 1000:1000
ENTRYPOINT ["rollbook"]
