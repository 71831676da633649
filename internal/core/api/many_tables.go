package api

import "time"

// ForTables lengthens the pause between two looks at all of a migration's tables, once they are over a thousand.
// A migration's length grows with its tables too, so at a fixed pace the cost of such looks would grow with their square.
func ForTables(pause time.Duration, tables int) time.Duration {
	const usual = 1000
	return pause * time.Duration(max(tables, usual)) / usual
}
