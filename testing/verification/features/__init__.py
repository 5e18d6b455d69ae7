"""The check of each feature under load and faults; see check_features.py."""
