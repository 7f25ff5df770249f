package storage

// cachedFile is a File whose reads go through the page cache.
type cachedFile interface {
	EvictCache() error
}

// EvictCache drops the clean pages of file from the page cache, so that the next reads come from the device.
func EvictCache(file File) error {
	if cached, isCached := file.(cachedFile); isCached {
		return cached.EvictCache()
	}
	return nil
}

func evictFile(fileSystem FileSystem, name string) error {
	file, err := fileSystem.OpenReader(name)
	if err != nil {
		return err
	}
	defer file.Close()
	return EvictCache(file)
}
