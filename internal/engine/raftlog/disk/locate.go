package disk

import (
	"os"
	"path/filepath"
)

// Location is where an entry's data lies on disk. The file is only appended to
// once the entry has committed, so a hard link to it keeps the data past Trim.
type Location struct {
	// Segment tells the file from every other that has had its path.
	Segment SegmentID
	Offset  int64
}

// SegmentID names one segment file.
type SegmentID struct {
	Path string
	salt uint32
}

// Locate returns where an entry's data starts.
func (s *Store) Locate(index uint64) (Location, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	seg, err := s.find(index)
	if err != nil {
		return Location{}, err
	}
	return Location{Segment: SegmentID{seg.file.Name(), seg.salt}, Offset: seg.at(index-1).end + recordBytes}, nil
}

// Link durably gives a file a second name.
func Link(from, to string) error {
	if err := os.Link(from, to); err != nil {
		return err
	}
	return syncPath(filepath.Dir(to))
}
