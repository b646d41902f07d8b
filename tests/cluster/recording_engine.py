"""The fake engine, except that a minimized form has a recording of 33 MiB, which its replays need."""

from random import Random

import fake_engine
from msgspec import structs

from forkhunt.files.recordings import load_recording, store_recording

FACTORY = "recording_engine:create_engine"
CONTENT = Random(0).randbytes(33 << 20)


def create_engine(protocol, builds):
    engine = fake_engine.create_engine(protocol, builds)
    analyze, confirm = engine.analyze, engine.confirm

    def analyze_with_recording(*arguments, **options):
        analysis = analyze(*arguments, **options)
        minimized = analysis.minimized and structs.replace(
            analysis.minimized, inputs=store_recording(CONTENT)
        )
        return structs.replace(analysis, minimized=minimized)

    def confirm_with_recording(reproduction, replay_count):
        assert not reproduction.inputs or load_recording(reproduction.inputs) == CONTENT
        return confirm(reproduction, replay_count)

    engine.analyze, engine.confirm = analyze_with_recording, confirm_with_recording
    return engine
