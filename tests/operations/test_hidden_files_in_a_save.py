"""A save in which a file browser has left something."""

from support import demand


def test_a_save_with_a_hidden_file_is_removed_or_said_to_stay(a, tmp_path, capfd):
    a.publish("day", 1)
    a.save(folder := tmp_path / "saves")
    ((first := folder / "save-000001") / ".DS_Store").touch()
    a.save(folder)
    demand(not first.exists() or first.name in capfd.readouterr().err, "it stays, unsaid")
