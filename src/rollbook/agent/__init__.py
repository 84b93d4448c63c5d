"""HTTP clients that an agent passes to OpenAI's or Anthropic's SDK, so that it outlives a worker's host.

They need only the rollout's own URL and key, which they take from the SDK's requests.
"""

from rollbook.agent.clients import AsyncHttpClient, HttpClient

__all__ = ["AsyncHttpClient", "HttpClient"]
