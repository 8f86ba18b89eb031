# Many values and handles
