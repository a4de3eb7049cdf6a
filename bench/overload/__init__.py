"""What overload costs a job, measured on real processes. README.md says how."""
