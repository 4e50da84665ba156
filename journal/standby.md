# A standby in another region
