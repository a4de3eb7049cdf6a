"""Fixed loads by which changes of pacing, repair and failover are judged."""
