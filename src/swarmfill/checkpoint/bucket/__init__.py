"""Checkpoints in object storage, where nothing can be renamed or locked.

    FOLDER/data/ID/000001 ...       the state's bytes
    FOLDER/data/ID/.origin          where and when a writer began them
    FOLDER/RUN-STEP-ROOT-ID.json    the manifest, which is written last

No object is ever overwritten. journal/object-storage.md has the reasons for this design.
"""
