# Bursts
