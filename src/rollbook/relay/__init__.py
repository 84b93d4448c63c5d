"""Run an agent so that its model calls are keyed, retried, and moved away from a lost host.

    ROLLOUT_URL=http://host:8400/r/task-17 ROLLOUT_KEY=... python3 rollbook_exec.py -- COMMAND...

This is `rollbook exec`. It needs only Python 3.6 or later. COMMAND gets a URL on loopback in ROLLOUT_URL,
OPENAI_BASE_URL and ANTHROPIC_BASE_URL, and the key in the SDKs' variables.
ROLLBOOK_CA names the CA of HTTPS workers, and ROLLBOOK_URL may list more workers, with commas between.
ROLLOUT_FILE may name a JSON file that has those four instead. It is read again whenever it changes.
"""
