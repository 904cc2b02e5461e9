"""Who is alive, who is late and who can be dialled, as each worker sees it."""
