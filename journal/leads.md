# Leads that nobody has examined
