use std::{collections::HashMap, fs};

use proptest::prelude::*;
use safetensors::{Dtype, SafeTensors, tensor::TensorView};
use serde_json::json;
use spareline_store::{Contents, Export, ExportOptions, PIECES_KEY, pieces};
use tempfile::tempdir;

/// Some rows of a 5 × 2 weight and of its moment, and a whole flag that differs by rank.
fn shard(rows: std::ops::Range<usize>) -> Vec<u8> {
    let elements = rows.start * 2..rows.end * 2;
    let data: Vec<u8> = elements.clone().flat_map(|i| (i as f32).to_le_bytes()).collect();
    let flag = [rows.start as u8];
    let rows = || TensorView::new(Dtype::F32, vec![rows.len(), 2], &data).unwrap();
    let flag = TensorView::new(Dtype::U8, vec![], &flag).unwrap();
    let place =
        json!({"shape": [5, 2], "ranges": [[[elements.start / 2, elements.end / 2]], [[0, 2]]]});
    let places = json!({"weight": place, "optimizer.m": place}).to_string();
    let tensors = [("weight", rows()), ("optimizer.m", rows()), ("flag", flag)];
    safetensors::serialize(tensors, Some([(PIECES_KEY.into(), places)].into())).unwrap()
}

fn plain(contents: Contents) -> ExportOptions {
    ExportOptions { contents, dtype: None, file_bytes_max: None }
}

fn export(shards: &[Vec<u8>], contents: Contents) -> anyhow::Result<Vec<u8>> {
    let dir = tempdir()?;
    let path = dir.path().join("model.safetensors");
    let mut export = Export::begin(&path, plain(contents))?;
    shards.iter().try_for_each(|shard| export.add(shard))?;
    export.finish(&HashMap::new())?;
    assert!(Export::begin(&path, plain(contents)).is_err(), "an export replaces nothing");
    assert_eq!(fs::read_dir(dir.path())?.count(), 1);
    Ok(fs::read(path)?)
}

#[test]
fn uneven_and_empty_pieces_join_into_plain_tensors() {
    let shards = [shard(0..3), shard(3..5), shard(5..5)];
    let bytes = export(&shards, Contents::Model).unwrap();
    let file = SafeTensors::deserialize(&bytes).unwrap();
    let whole: Vec<u8> = (0..10).flat_map(|i| (i as f32).to_le_bytes()).collect();
    assert_eq!(file.len(), 2);
    assert_eq!(file.tensor("weight").unwrap().shape(), [5, 2]);
    assert_eq!(file.tensor("weight").unwrap().data(), whole);
    assert_eq!(file.tensor("flag").unwrap().data(), [0]);

    let bytes = export(&shards, Contents::Everything).unwrap();
    assert_eq!(SafeTensors::deserialize(&bytes).unwrap().len(), 3);
}

#[test]
fn strided_rows_and_single_columns_join_into_a_plain_tensor() {
    let piece = |rows: [u8; 2], column: u8| {
        let data = rows.map(|row| row * 2 + column);
        let ranges = json!([rows.map(|row| [row, row + 1]), [[column, column + 1]]]);
        let places = json!({"weight": {"shape": [4, 2], "ranges": ranges}}).to_string();
        let tensors = [("weight", TensorView::new(Dtype::U8, vec![2, 1], &data).unwrap())];
        safetensors::serialize(tensors, Some([(PIECES_KEY.into(), places)].into())).unwrap()
    };
    let shards = [piece([0, 2], 0), piece([1, 3], 1), piece([0, 2], 1), piece([1, 3], 0)];
    let bytes = export(&shards, Contents::Model).unwrap();
    let file = SafeTensors::deserialize(&bytes).unwrap();
    assert_eq!(file.tensor("weight").unwrap().data(), [0, 1, 2, 3, 4, 5, 6, 7]);
    assert!(export(&shards[..3], Contents::Model).is_err());
}

#[test]
fn flat_ranges_of_columns_join_into_a_plain_tensor() {
    let piece = |column: u8, start: u8, stop: u8| {
        let data: Vec<u8> = (start..stop).map(|at| at / 2 * 4 + column + at % 2).collect();
        let ranges = json!([[[0, 3]], [[column, column + 2]]]);
        let places = json!({"weight": {"shape": [3, 4], "ranges": ranges, "flat": [start, stop]}});
        let tensors = [("weight", TensorView::new(Dtype::U8, vec![data.len()], &data).unwrap())];
        safetensors::serialize(tensors, Some([(PIECES_KEY.into(), places.to_string())].into()))
            .unwrap()
    };
    let shards = [piece(0, 0, 3), piece(2, 1, 6), piece(0, 3, 6), piece(2, 0, 1)];
    let bytes = export(&shards, Contents::Model).unwrap();
    let weight = SafeTensors::deserialize(&bytes).unwrap().tensor("weight").unwrap();
    assert_eq!((weight.shape(), weight.data()), (&[3, 4][..], &Vec::from_iter(0..12)[..]));
    assert!(export(&shards[..3], Contents::Model).is_err());
    assert!(pieces(&piece(0, 3, 7)).is_err());
}

#[test]
fn a_gap_or_a_piece_out_of_bounds_is_an_error() {
    let error = export(&[shard(0..2), shard(3..5)], Contents::Model).unwrap_err();
    assert_eq!(error.to_string(), "no shard has byte 16 of `weight`");
    assert!(pieces(&shard(4..6)).is_err());
}

/// A shard as PyTorch writes it, in which each tensor is this one byte.
fn of_pytorch(names: &[&str], byte: u8, values: &str) -> Vec<u8> {
    let data = [byte];
    let tensors = names.iter().map(|it| (it, TensorView::new(Dtype::U8, vec![], &data).unwrap()));
    safetensors::serialize(tensors, Some([("spareline.values".into(), values.into())].into()))
        .unwrap()
}

#[test]
fn a_submodule_named_optimizer_and_extra_state_belong_to_the_model() {
    let names = ["optimizer.w", "optimizer.optimizer.w.m", "optimizer.b", "spareline._extra_state"];
    let shard = of_pytorch(&names, 0, r#"{"optimizer.optimizer.w": {}}"#);
    let bytes = export(&[shard], Contents::Model).unwrap();
    let file = SafeTensors::deserialize(&bytes).unwrap();
    let mut names = file.names();
    names.sort_unstable();
    assert_eq!(names, ["_extra_state", "optimizer.b", "optimizer.w"]);
}

#[test]
fn entries_that_are_no_tensors_are_kept_to_the_letter() {
    let entry = r#"{"dict": {"step": 36893488147419103233, "a\"},": [NaN, -Infinity]}}"#;
    let shard = of_pytorch(&["w"], 0, &format!(r#"{{"optimizer.w": {entry}, "spareline.n": 1}}"#));
    let bytes = export(&[shard], Contents::Everything).unwrap();
    let metadata = SafeTensors::read_metadata(&bytes).unwrap().1.metadata().clone().unwrap();
    assert_eq!((&*metadata["optimizer.w"], &*metadata["spareline.n"]), (entry, "1"));
}

#[test]
fn copies_of_a_parameter_must_agree() {
    let dir = tempdir().unwrap();
    let mut export = Export::begin(&dir.path().join("model"), plain(Contents::Model)).unwrap();
    for (byte, differing) in [(1, 0), (1, 0), (2, 1)] {
        export.add(&of_pytorch(&["w", "mean"], byte, r#"{"optimizer.w": {}}"#)).unwrap();
        let omissions = export.omissions();
        assert_eq!(Vec::from_iter(&omissions.parameters), ["w"][..differing]);
        assert_eq!(Vec::from_iter(&omissions.others), ["mean"][..differing]);
    }
}

#[test]
fn large_tensors_go_into_several_files_and_only_parameters_change_their_type() {
    let values = (0..9 << 20).map(|index| (index % 251) as f32);
    let data: Vec<u8> = values.clone().flat_map(f32::to_le_bytes).collect();
    let large = || TensorView::new(Dtype::F32, vec![9 << 20], &data).unwrap();
    let small = TensorView::new(Dtype::F32, vec![1], &data[..4]).unwrap();
    let tensors = [("bias", small), ("loads", large()), ("w", large())];
    let trained = [("spareline.values".into(), r#"{"optimizer.w": {}}"#.into())];
    let shard = safetensors::serialize(tensors, Some(trained.into())).unwrap();
    let dir = tempdir().unwrap();
    let (dtype, file_bytes_max) = (Some(Dtype::BF16), Some(40 << 20));
    let options = ExportOptions { contents: Contents::Model, dtype, file_bytes_max };
    let mut export = Export::begin(&dir.path().join("model"), options).unwrap();
    export.add(&shard).and_then(|()| export.add(&shard)).unwrap();
    assert!(export.omissions().parameters.is_empty() && !dir.path().join("model").exists());
    export.finish(&HashMap::new()).unwrap();
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 1);

    let read = |name: &str| fs::read(dir.path().join("model").join(name)).unwrap();
    let index: serde_json::Value =
        serde_json::from_slice(&read("model.safetensors.index.json")).unwrap();
    let [first, second] = [1, 2].map(|nth| format!("model-0000{nth}-of-00002.safetensors"));
    assert_eq!(index["weight_map"], json!({"bias": first, "loads": first, "w": second}));
    let (first, second) = (read(&first), read(&second));
    assert!(SafeTensors::deserialize(&first).unwrap().tensor("loads").unwrap() == large());
    let halves: Vec<u8> =
        values.flat_map(|it| ((it.to_bits() >> 16) as u16).to_le_bytes()).collect();
    let weight = SafeTensors::deserialize(&second).unwrap().tensor("w").unwrap();
    assert!(weight == TensorView::new(Dtype::BF16, vec![9 << 20], &halves).unwrap());
}

proptest! {
    #[test]
    fn garbage_and_mutations_do_not_panic(
        garbage: Vec<u8>,
        changes in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..4),
    ) {
        let _ = pieces(&garbage);
        let mut bytes = shard(0..5);
        for (at, byte) in changes {
            *at.get_mut(&mut bytes) = if byte < 128 { b'0' + byte % 10 } else { byte };
        }
        let _ = export(&[bytes], Contents::Everything);
    }
}

#[test]
fn an_export_removes_what_a_killed_one_has_left_and_spares_a_live_one() {
    let dir = tempdir().unwrap();
    let begin = |name| Export::begin(&dir.path().join(name), plain(Contents::Model)).unwrap();
    let mut live = begin("live");
    live.add(&shard(0..5)).unwrap();
    // A copy has the same files, and no process that holds them.
    let drafts = fs::read_dir(&dir).unwrap().next().unwrap().unwrap().path();
    let killed = drafts.with_extension("killed");
    fs::create_dir(&killed).unwrap();
    for file in fs::read_dir(&drafts).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), killed.join(file.file_name())).unwrap();
    }

    drop(begin("next"));
    assert!(!killed.exists());
    live.finish(&HashMap::new()).unwrap();
}
