# Arrays that span hosts
