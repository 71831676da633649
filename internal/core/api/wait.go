package api

// Wait is what the copy waits for.
type Wait string

// The waits.
const (
	WaitForThrottle Wait = "throttle"
	WaitForSource   Wait = "source"
	WaitForReplay   Wait = "replay"
	WaitForTarget   Wait = "target"
	WaitForRereads  Wait = "rereads"
	WaitForIndexes  Wait = "indexes"
)

// Phrase names it within a sentence.
func (w Wait) Phrase() string {
	return map[Wait]string{
		WaitForThrottle: "the throttle", WaitForSource: "reading the source", WaitForReplay: "replay's lag",
		WaitForTarget: "writing to the target", WaitForRereads: "reading again the rows that changed", WaitForIndexes: "the index builds",
	}[w]
}
