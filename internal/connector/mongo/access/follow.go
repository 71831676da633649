package access

import "context"

// Follow is the part of Keep that has each stand-in follow its role and the database's collections.
// It changes no user, so that the fence can be lifted by hand meanwhile.
func (f Fence) Follow(ctx context.Context) error {
	s, err := f.survey(ctx)
	if err != nil {
		return err
	}
	for _, own := range s.roles.standIns() {
		if err := s.followStandIn(ctx, own); err != nil {
			return err
		}
	}
	return nil
}
