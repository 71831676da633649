package idle

import "os"

// pieceBytes takes a disk a fraction of a millisecond. See journal/what-a-slow-request-waits-for.md.
const pieceBytes = 256 << 10

// WriteInPieces comes before the sync of what has been written to a file between two offsets. A sync gives the
// disk all of it at once, and production's own would wait behind that. So a process that stands aside
// hands it over a piece at a time. An error must count as the sync's, which will not report it again.
func WriteInPieces(file *os.File, from, to int64) error {
	for ; to-from > pieceBytes && StandsAside(); from += pieceBytes {
		if err := writeOut(file, from, pieceBytes); err != nil {
			return err
		}
	}
	return nil
}
