//! Random operations and faults of several members and devices, checked against a model.
