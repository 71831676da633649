package side

import "time"

// Proposal is an open transaction that is about to commit new checks on a source that stands by.
type Proposal struct {
	Ticket int64
	// Patience is how long it waits for its verdict.
	Patience time.Duration
	// Made names the tables that it has made.
	Made []string
	// Checks has their names, by their table's Identity.
	Checks map[string][]string
}

// Verdict says whether it may. A source stores these numbers.
type Verdict int

// Only under the first does the transaction commit.
const (
	// Holds says that the live side keeps every check, or that the application has taken it over.
	Holds Verdict = iota + 1
	// Unkept says that the live side cannot keep one.
	Unkept
	// Broken says that it has a row which breaks one.
	Broken
	// Unfollowed says that a table's changes do not reach it.
	Unfollowed
)
