# Steps, waits, parts and tokens
