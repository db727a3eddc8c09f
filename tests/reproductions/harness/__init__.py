"""Clusters, clients, faults and checks that the reproductions share."""
