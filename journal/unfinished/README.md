# Work that has not landed
