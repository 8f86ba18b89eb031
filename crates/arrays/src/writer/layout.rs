//! Where a step's tiles lie in its ranks' values, and the bytes of its item.

use moorings_client::{
    Order, Result,
    layers::{nonsense, refused},
};
use moorings_streams::STEP_MARK;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::{Dims, Region, Tiling, tiling::Packed};

/// What the ranks that have tiles of a field must agree on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Whole {
    pub name: String,
    /// These are as in [`Tiling::new`].
    pub dtype: (String, usize),
    pub shape: Dims<u64>,
    pub fill: Option<Vec<u8>>,
}

/// One rank's. Its value has these tiles end to end.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct RankLayout {
    pub tiles: Vec<(Whole, Region, Order)>,
    /// The keys for which it gives something other than tiles.
    pub plain_keys: Vec<String>,
}

#[derive(Serialize, Deserialize)]
struct FieldLayout {
    whole: Whole,
    tiles: Vec<(Region, Packed)>,
    /// For each tile, the place of its value among the item's handles.
    places: Vec<usize>,
}

/// What follows [`STEP_MARK`] in an item. Its handles are the ranks' values, and then those of `plain`.
#[derive(Serialize, Deserialize)]
pub struct StepBody<'a> {
    /// For [`fields_of`]. It is the same for as long as the ranks' tiles are.
    #[serde(with = "serde_bytes")]
    pub layout: &'a [u8],
    pub rank_values: usize,
    /// Rank 0's other keys, as a message's body. It is empty if there are none.
    #[serde(with = "serde_bytes")]
    pub plain: &'a [u8],
}

impl<'a> StepBody<'a> {
    pub(super) fn to_bytes(&self) -> Vec<u8> {
        postcard::to_extend(self, vec![STEP_MARK]).expect("it is plain data")
    }

    pub fn from_bytes(payload: &'a [u8]) -> Result<Self> {
        let rest = payload.strip_prefix(&[STEP_MARK]);
        rest.and_then(|it| postcard::from_bytes(it).ok()).ok_or_else(|| nonsense("a team's step"))
    }
}

/// Each field's name and tiling, and the place of each tile's value among the item's handles.
pub fn fields_of(layout: &[u8]) -> Result<Vec<(String, Tiling, Vec<usize>)>> {
    let fields: Vec<FieldLayout> =
        postcard::from_bytes(layout).map_err(|_| nonsense("a team's step"))?;
    let open = |FieldLayout { whole: Whole { name, dtype, shape, fill }, tiles, places }| {
        match Tiling::of_packed(&shape, (&dtype.0, dtype.1), tiles, fill) {
            Ok(tiling) => Ok((name, tiling, places)),
            Err(error) => Err(refused(format!("in the field {name:?}, {error}"))),
        }
    };
    fields.into_iter().map(open).collect()
}

/// The [`StepBody::layout`] of these ranks, if their tiles fit together.
pub(super) fn combine(ranks: &[RankLayout]) -> Result<Vec<u8>> {
    let (mut fields, mut firsts) = (Vec::<FieldLayout>::new(), FxHashMap::default());
    let mut place = 0;
    for (rank, layout) in ranks.iter().enumerate() {
        let mut start = 0;
        for (whole, region, order) in &layout.tiles {
            let &mut (index, first) = firsts.entry(&whole.name).or_insert_with(|| {
                fields.push(FieldLayout { whole: whole.clone(), tiles: vec![], places: vec![] });
                (fields.len() - 1, rank)
            });
            let field = &mut fields[index];
            field.whole.agree_with(whole).map_err(|why| {
                refused(format!("ranks {first} and {rank} give the field {:?} {why}", whole.name))
            })?;
            if !region.is_empty() {
                field.tiles.push((region.clone(), Packed { start, order: *order }));
                field.places.push(place);
                start += region.shape.iter().product::<u64>() * whole.dtype.1 as u64;
            }
        }
        place += usize::from(start > 0);
    }
    for (rank, layout) in ranks.iter().enumerate() {
        if let Some((key, (_, other))) =
            layout.plain_keys.iter().find_map(|it| firsts.get_key_value(it))
        {
            return Err(refused(format!(
                "rank {other} gives a Tile for {key:?}, and rank {rank} something else; give a Tile, or leave the key out"
            )));
        }
    }
    let layout = postcard::to_stdvec(&fields).expect("it is plain data");
    fields_of(&layout).map(|_| layout)
}

impl Whole {
    /// One that gives no fill value takes the other's.
    fn agree_with(&mut self, other: &Self) -> Result<(), String> {
        if self.shape != other.shape {
            return Err(format!("the shapes {:?} and {:?}", self.shape, other.shape));
        } else if self.dtype != other.dtype {
            return Err(format!(
                "the dtypes {} and {}; convert them to one",
                self.dtype.0, other.dtype.0
            ));
        }
        match other
            .fill
            .as_ref()
            .is_none_or(|fill| self.fill.get_or_insert_with(|| fill.clone()) == fill)
        {
            true => Ok(()),
            false => Err("different fill values".into()),
        }
    }
}
