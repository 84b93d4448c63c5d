"""Between messages and one model's tokens. The libraries are an optional extra, and slow to import."""
