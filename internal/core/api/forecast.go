package api

// Forecast is what a check foretells of a migration between two databases, beside its time.
type Forecast struct {
	// DocumentBytes is the size of all documents, and DiskBytes what they and their indexes take on the disks of one copy of the target.
	DocumentBytes int64 `json:"estimated_document_bytes,omitempty"`
	DiskBytes     int64 `json:"estimated_disk_bytes,omitempty"`
	// LogBytesPerSecond is how fast the source's log grew during the check. HeldLogBytes of it are kept while replay keeps up.
	LogBytesPerSecond int64 `json:"log_bytes_per_second,omitempty"`
	HeldLogBytes      int64 `json:"estimated_held_log_bytes,omitempty"`
	// Limits has what would take the longest first.
	Limits []Limit `json:"limits,omitempty"`
}

// Limit is something that a migration waits for, and how long it would take if nothing else held it back.
type Limit struct {
	Name    string  `json:"name"`
	Seconds float64 `json:"seconds"`
}
