package faultfs

// CountFailures returns FailCall as a Hook that adds each of its failures to count.
func (f *Fault) CountFailures(count *int) Hook {
	return func(operation Operation, name string) error {
		err := f.FailCall(operation, name)
		if err != nil {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			*count++
		}
		return err
	}
}
